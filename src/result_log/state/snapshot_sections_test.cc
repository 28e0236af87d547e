#include "result_log/state/snapshot_sections.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

constexpr auto kUnusedTag = static_cast<RecordType>(51);

struct SectionedState {
  uint64_t position = 0;
  std::map<uint64_t, std::string> names;

  static void VisitSections(auto& state, const auto& visit) {
    visit(kUnusedTag, state.position);
    visit(RecordType::kStages, state.names);
  }
};

void ExpectSectionRefusal(const SnapshotSections& sections, const std::string& message) {
  SectionedState state;
  EXPECT_THAT([&] { DecodeSections(sections, state); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(message)));
}

TEST(SnapshotSectionsTest, RestoresEachSection) {
  SectionedState state;
  DecodeSections(EncodeSections(SectionedState{300, {{2, "flood"}}}), state);
  EXPECT_EQ(state.position, 300U);
  EXPECT_THAT(state.names, testing::ElementsAre(testing::Pair(2, "flood")));
}

TEST(SnapshotSectionsTest, OmitsDefaultValues) {
  EXPECT_THAT(EncodeSections(SectionedState{.position = 1}), testing::ElementsAre(testing::Key(kUnusedTag)));
}

TEST(SnapshotSectionsTest, RefusesUnknownTag) {
  ExpectSectionRefusal({{RecordType::kPriorities, Bytes{1}}}, "tag 46");
}

TEST(SnapshotSectionsTest, RefusesUnknownTrailingField) {
  ExpectSectionRefusal({{kUnusedTag, Bytes{1, 2}}}, "tag 51");
}

}  // namespace
}  // namespace metacomm
