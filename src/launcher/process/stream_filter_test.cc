#include "launcher/process/stream_filter.h"

#include <gtest/gtest.h>

#include <random>

namespace metacomm {
namespace {

// Returns what a process adds to the stream of one that has written `earlier_text`.
std::string ContinueStream(std::string_view earlier_text, bool was_killed, std::string_view replayed_text,
                           std::string_view live_text) {
  StreamFilter first({}, false);
  EXPECT_EQ(first.FilterText(earlier_text, 0, false), earlier_text);
  StreamFilter second(first.GetHistory(), was_killed);
  EXPECT_EQ(second.FilterText(replayed_text, 0, true), "");
  const std::string withheld_text = second.TakeWithheldText();
  return withheld_text + second.FilterText(live_text, 1, false);
}

TEST(StreamFilterTest, EachByteIsWrittenOnceWhereverProcessesDie) {
  std::string text;
  for (int line = 0; line < 200; ++line) text += std::to_string(line % 7 * 1234) + "\n";
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 generator(seed);
    std::string stream;
    StreamHistory history;
    for (int process = 0; process < 4; ++process) {
      StreamFilter filter(history, generator() % 2 == 0);
      const size_t replay_end = generator() % (stream.size() + 1);
      const size_t end =
          process == 3 ? text.size() : replay_end + generator() % (text.size() - replay_end + 1);
      for (size_t offset = 0, size = 0; offset < end; offset += size) {
        size = std::min<size_t>(1 + generator() % 20, (offset < replay_end ? replay_end : end) - offset);
        stream += filter.FilterText(text.substr(offset, size), 0, offset < replay_end);
      }
      history = filter.GetHistory();
    }
    EXPECT_EQ(stream, text) << seed;
  }
}

TEST(StreamFilterTest, ErrorMessageOfTheDeadProcessDisplacesNoLine) {
  EXPECT_EQ(ContinueStream("1\n2\nout of memory\n", false, "1\n", "2\n3\n4\n"), "3\n4\n");
  EXPECT_EQ(ContinueStream("1 in 9 s\nout of memory\n", false, "1 in 10 s\n", "2 in 3 s\n"), "2 in 3 s\n");
}

TEST(StreamFilterTest, LineWithAnotherTimeIsNotRepeated) {
  EXPECT_EQ(ContinueStream("1 in 9.5 s\n", false, "", "1 in 10 s\n2 in 3 s\n"), "2 in 3 s\n");
  EXPECT_EQ(ContinueStream("1 Mon\n2 Mon\n", true, "1 Tue\n", "2 Tue\n3 Tue\n"), "3 Tue\n");
}

TEST(StreamFilterTest, LineThatTheDeadProcessHadOnlyBufferedIsWritten) {
  EXPECT_EQ(ContinueStream("1\n2", true, "1\n22\n3\n", "4\n"), "2\n3\n4\n");
}

}  // namespace
}  // namespace metacomm
