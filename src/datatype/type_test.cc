#include "datatype/type.h"

#include <gmock/gmock.h>

#include "datatype/packed_value.h"
#include "testing/datatype_support.h"

namespace metacomm {
namespace {

using testing::HasSubstr;

TypePtr MakeExampleType(const Abi& abi) {
  const TypePtr reach =
      Type::MakeRecord({{"name", Type::MakeVariableArray(Type::MakeScalar(CType::kChar, abi))},
                        {"length", Type::MakeScalar(CType::kLong, abi), "m"}});
  return Type::MakeRecord({{"reaches", Type::MakeVariableArray(reach)},
                           {"depth", Type::MakeArray(Type::MakeScalar(CType::kInt8, abi), {2, 3})},
                           {"depth.max", Type::MakeScalar(CType::kShort, abi)}});
}

// A ppc32 value of the example type: reaches {"ab", 7} and {"", 9}, depths 1 to 6, and the maximum 6.
Bytes MakeExampleValue() {
  return ParseHex(
      "00000002"
      "00000002616200000007"
      "0000000000000009"
      "010203040506"
      "0006");
}

TEST(AbiTest, ParsesProfilesAndLists) {
  for (const char* name : kProfileNames) EXPECT_EQ(FormatAbi(ParseAbi(name)), name);
  EXPECT_EQ(ParseAbi("byte_order=big, int=4,long=4,pointer=4,long_double=double_double"), ParseAbi("ppc32"));
  const Abi custom = ParseAbi("byte_order=big,int=2,long=4,long_double=binary64,wchar=unsigned");
  EXPECT_EQ(ParseAbi(FormatAbi(custom)), custom);
  EXPECT_EQ(GetScalarFormat(CType::kInt, custom).size, 2);
  EXPECT_EQ(ParseAbi(""), GetNativeAbi());
}

TEST(AbiTest, RejectsInvalidText) {
  for (const char* text :
       {"vax", "int=3", "word=4", "int=4,", "int=4,int=4", "int=8,long=4", "long_double=x88"}) {
    EXPECT_EQ(CatchError([&] { ParseAbi(text); }).value().code(), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(TypeTest, DescriptionHasTheDocumentedBytes) {
  const TypePtr type = Type::MakeRecord(
      {{"q", Type::MakeArray(Type::MakeScalar(CType::kFloat, ParseAbi("x86_64")), {300}), "m"}});
  EXPECT_EQ(SerializeType(*type), ParseHex("01"
                                           "0201"
                                           "0171"
                                           "016d"
                                           "0101ac02"
                                           "001a050401"));
}

TEST(TypeTest, RoundTripKeepsIdAndSignatureIgnoresAbi) {
  const TypePtr type = MakeExampleType(ParseAbi("ppc32"));
  const TypePtr other = MakeExampleType(ParseAbi("aarch64"));
  EXPECT_EQ(ParseType(SerializeType(*type))->id(), type->id());
  EXPECT_NE(type->id(), other->id());
  EXPECT_TRUE(HaveSameSignature(*type, *other));
  EXPECT_FALSE(
      HaveSameSignature(*Type::MakeScalar(CType::kLong, Abi{}), *Type::MakeScalar(CType::kLongLong, Abi{})));
  EXPECT_EQ(DescribeType(*type),
            "{reaches: {name: char[], length: long}[], depth: int8_t[2][3], depth.max: short}");
}

TEST(TypeTest, RejectsMalformedDescriptions) {
  const Bytes description = SerializeType(*MakeExampleType(Abi{}));
  std::vector<Bytes> inputs{ParseHex("02001a050401"), ParseHex("01001a050801"), ParseHex("01001a05040100"),
                            Bytes(100000, 3)};
  inputs.back()[0] = 1;
  for (size_t size = 0; size < description.size(); ++size)
    inputs.emplace_back(description.data(), description.data() + size);
  for (const Bytes& input : inputs)
    EXPECT_EQ(CatchError([&] { ParseType(input); }).value().code(), ErrorCode::kProtocol);
}

TEST(TypeTest, RejectsTypesPastTheLimits) {
  TypePtr type = Type::MakeScalar(CType::kDouble, Abi{});
  EXPECT_THROW(Type::MakeArray(type, {uint64_t{1} << 40, uint64_t{1} << 40}), Error);
  EXPECT_THROW(Type::MakeRecord({{"a", type}, {"a", type}}), Error);
  EXPECT_THROW(Type::MakeVariableArray(Type::MakeRecord({})), Error);
  const auto error = CatchError([&] {
    while (true) type = Type::MakeRecord({{std::string(1000, 'a'), type}, {"b", type}});
  });
  EXPECT_THAT(error.value().what(), HasSubstr("description exceeds"));
}

TEST(PackedValueTest, LocatesFieldsByPath) {
  const TypePtr type = MakeExampleType(ParseAbi("ppc32"));
  const Bytes packed = MakeExampleValue();
  const auto get_bytes = [&](const char* path) {
    const ByteView bytes = LocateField(type, packed, path).bytes;
    return Bytes(bytes.begin(), bytes.end());
  };
  EXPECT_EQ(get_bytes(""), packed);
  EXPECT_EQ(get_bytes("reaches[1].length"), ParseHex("00000009"));
  EXPECT_EQ(get_bytes("reaches[0].name[1]"), ParseHex("62"));
  EXPECT_EQ(get_bytes("depth[1]"), ParseHex("040506"));
  EXPECT_EQ(get_bytes("depth[1][2]"), ParseHex("06"));
  EXPECT_EQ(get_bytes("depth.max"), ParseHex("0006"));
  for (const char* path : {"reach", "reaches[2]", "reaches[1].name[0]", "depth[0][3]", "depth[", "depth[-1]",
                           "depth[0]x", "[0]"}) {
    EXPECT_EQ(CatchError([&] { get_bytes(path); }).value().code(), ErrorCode::kNotFound) << path;
  }
}

TEST(PackedValueTest, LocatesOffsetsAndDetectsTruncation) {
  const TypePtr type = MakeExampleType(ParseAbi("ppc32"));
  const Bytes packed = MakeExampleValue();
  EXPECT_EQ(LocateOffset(*type, packed, 19).path, "reaches[1].length");
  EXPECT_EQ(LocateOffset(*type, packed, 25).path, "depth[1][0]");
  for (size_t size = 0; size < packed.size(); ++size)
    EXPECT_THROW(MeasureValue(*type, ByteView(packed).first(size)), Error);
}

}  // namespace
}  // namespace metacomm
