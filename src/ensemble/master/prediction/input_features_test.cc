#include "ensemble/master/prediction/input_features.h"

#include <gmock/gmock.h>

namespace metacomm {
namespace {

TEST(InputFeaturesTest, ListsScalarsAndSummarizesLongArrays) {
  const TypePtr byte = Type::MakeScalar(CType::kByte, GetNativeAbi());
  const TypePtr type = Type::MakeRecord({{"pair", Type::MakeArray(byte, {2})},
                                         {"series", Type::MakeVariableArray(byte)},
                                         {"grid", Type::MakeArray(byte, {10, 10})},
                                         {"last", byte}});
  Bytes packed = {1, 2, 0, 0, 0, 3, 4, 5, 9};
  packed.insert(packed.end(), 100, 7);
  packed.push_back(8);
  Features features;
  AppendFeatures(*type, packed, features);
  EXPECT_THAT(features, testing::ElementsAre(1, 2, 3, 6, 7, 8));
}

}  // namespace
}  // namespace metacomm
