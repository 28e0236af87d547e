#include "launcher/takeover/input_mirror.h"

#include <gtest/gtest.h>

#include <atomic>

namespace metacomm {
namespace {

TEST(InputMirrorTest, ChecksAgainWithoutTheReplyOfALostMaster) {
  const auto preparation_count = std::make_shared<std::atomic<int>>(0);
  const InputMirror::Registration registration(
      [preparation_count](const Path&, const InputMirror::RequestHandler& fetch) {
        if (++*preparation_count == 1) fetch(SharedBytes());
      },
      [](const Path&, const InputMirror::RequestHandler&) {},
      [](const Path&) { return InputMirror::RequestHandler(); });
  EventLoop loop;
  int request_count = 0;
  InputMirror mirror(loop, "/nonexistent", [&](const SharedBytes&) { return ++request_count > 0; });
  std::string failure;
  const std::function<void()> poll_mirror = [&] {
    mirror.AbandonRequest();
    failure = mirror.PollPreparation({});
    if (failure.empty()) return loop.Stop();
    loop.StartTimer(1ms, poll_mirror);
  };
  loop.StartTimer(1ms, poll_mirror);
  loop.StartTimer(100s, [&] { loop.Stop(); });  // The timeout of the reply and the next interval take 120 s.
  loop.Run();
  EXPECT_EQ(failure, "");
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(*preparation_count, 2);
}

}  // namespace
}  // namespace metacomm
