#include "datatype/packing.h"

#include <gmock/gmock.h>

#include <random>

#include "datatype/scalar.h"
#include "testing/datatype_support.h"

namespace metacomm {
namespace {

using testing::ElementsAre;

MemoryTypePtr MakeScalar(CType c_type) { return MemoryType::MakeScalar(c_type); }

struct Message {
  TypePtr type;
  Bytes packed;
};

Message PackMessage(const MemoryTypePtr& type, const void* source, size_t count, const char* abi_name) {
  const Packer packer(type, ParseAbi(abi_name));
  Message message{packer.type()};
  packer.Pack(source, count, message.packed);
  return message;
}

uint64_t ReceiveMessage(const Message& message, const MemoryTypePtr& type, void* destination, size_t capacity,
                        const char* abi_name = "native") {
  return Unpacker(message.type, type, ParseAbi(abi_name))
      .UnpackMessage(message.packed, destination, capacity);
}

TEST(MemoryTypeTest, BoundsFollowTheMpiStandard) {
  const MemoryTypePtr pair =
      MemoryType::MakeStruct({{"", 0, MakeScalar(CType::kFloat)}, {"", 4, MakeScalar(CType::kChar)}});
  EXPECT_EQ(pair->extent(), 8);
  EXPECT_EQ(pair->true_extent(), 5);
  const MemoryTypePtr backwards = MemoryType::MakeStrided(pair, 3, -16);
  EXPECT_EQ(backwards->lower_bound(), -32);
  EXPECT_EQ(backwards->extent(), 40);
  EXPECT_EQ(backwards->data_size(), 15U);
  const MemoryTypePtr resized =
      MemoryType::MakeArray(MemoryType::MakeResized(MakeScalar(CType::kInt32), -3, 9), {2});
  EXPECT_EQ(resized->lower_bound(), -3);
  EXPECT_EQ(resized->extent(), 18);
  EXPECT_EQ(MemoryType::MakeStruct({{"", 100, pair}, {"", 0, resized}})->extent(), 18);
}

TEST(MemoryTypeTest, RejectsInvalidRecords) {
  const MemoryTypePtr real = MakeScalar(CType::kDouble);
  EXPECT_THROW(MemoryType::MakeRecord(12, {{"a", 8, real}}), Error);
  EXPECT_THROW(MemoryType::MakeRecord(16, {{"a", 0, real}, {"b", 4, real}}), Error);
  EXPECT_THROW(MemoryType::MakeRecord(16, {{"a", 0, nullptr}}), Error);
  EXPECT_THROW(MemoryType::MakeStrided(real, 1000, INT64_MAX / 4), Error);
}

TEST(PackingTest, RefusalNamesElementValueAndTypes) {
  const MemoryTypePtr wide = MemoryType::MakeScalar(CType::kLong, ParseAbi("x86_64"));
  const Bytes values = ParseHex(
      "0100000000000000"
      "0500000001000000");
  const char* const expected =
      "element [1]: value 4294967301 of type long (int64) cannot be represented exactly as long (int32)";
  Bytes output{7};
  EXPECT_STREQ(
      CatchError([&] { Packer(wide, ParseAbi("ppc32")).Pack(values.data(), 2, output); }).value().what(),
      expected);
  EXPECT_THAT(output, ElementsAre(7));
  // The stand-in's memory could hold the value, but its declared ABI cannot.
  Bytes destination(16);
  const Message message = PackMessage(wide, values.data(), 2, "s390x");
  EXPECT_STREQ(
      CatchError([&] { ReceiveMessage(message, wide, destination.data(), 2, "ppc32"); }).value().what(),
      expected);
  EXPECT_EQ(destination, Bytes(16));
}

TEST(PackingTest, MessagesMatchByFlattenedSignatureAndMayBeShort) {
  const MemoryTypePtr integer = MakeScalar(CType::kInt);
  const MemoryTypePtr triple = MemoryType::MakeStrided(integer, 3, 2 * sizeof(int));
  const std::array<int, 6> values{1, 2, 3, 4, 5, 6};
  std::array<int, 10> buffer{};
  EXPECT_EQ(ReceiveMessage(PackMessage(integer, values.data(), 4, "ppc32"), triple, buffer.data(), 2), 4U);
  EXPECT_THAT(buffer, ElementsAre(1, 0, 2, 0, 3, 4, 0, 0, 0, 0));
  buffer = {};
  const Message message = PackMessage(integer, values.data(), 6, "ppc32");
  EXPECT_EQ(ReceiveMessage(message, triple, buffer.data(), 1), 3U);
  EXPECT_THAT(buffer, ElementsAre(1, 0, 2, 0, 3, 0, 0, 0, 0, 0));
  EXPECT_EQ(CatchError([&] { ReceiveMessage(message, MakeScalar(CType::kFloat), buffer.data(), 6); })
                .value()
                .code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(
      CatchError([&] { ReceiveMessage({message.type, Bytes(5)}, integer, buffer.data(), 6); }).value().code(),
      ErrorCode::kProtocol);
}

TEST(PackingTest, WholeValuesMustHaveTheSameFieldNames) {
  const auto make_pair = [](const char* first, const char* second) {
    return MemoryType::MakeRecord(
        8, {{first, 0, MakeScalar(CType::kInt32)}, {second, 4, MakeScalar(CType::kInt32)}});
  };
  std::array<int32_t, 2> values{1, 2};
  const Message message = PackMessage(make_pair("row", "column"), values.data(), 1, "ppc32");
  const auto unpack = [&](const MemoryTypePtr& type) {
    Arena arena;
    UnpackerCache(type, GetNativeAbi())
        .GetUnpacker(message.type)
        .Unpack(message.packed, values.data(), 1, arena);
  };
  values = {};
  EXPECT_THROW(unpack(make_pair("column", "row")), Error);
  EXPECT_THROW(unpack(MakeScalar(CType::kInt32)), Error);
  unpack(make_pair("", ""));
  EXPECT_THAT(values, ElementsAre(1, 2));
}

TEST(PackingTest, NestedVariableArraysRoundTrip) {
  struct Gauge {
    short id;
    VariableArray counts;
  };
  const auto make_type = [](CType count_type) {
    return MemoryType::MakeVariableArray(MemoryType::MakeRecord(
        sizeof(Gauge),
        {{"id", offsetof(Gauge, id), MakeScalar(CType::kShort)},
         {"counts", offsetof(Gauge, counts), MemoryType::MakeVariableArray(MakeScalar(count_type))}}));
  };
  std::array<int64_t, 2> counts{-1, 5'000'000'000};
  std::array<Gauge, 2> gauges{{{1, {nullptr, 0}}, {2, {counts.data(), 2}}}};
  const VariableArray source{gauges.data(), 2};
  const Message message = PackMessage(make_type(CType::kInt64), &source, 1, "ppc32");
  EXPECT_EQ(message.packed, ParseHex("00000002"
                                     "000100000000"
                                     "000200000002"
                                     "ffffffffffffffff000000012a05f200"));

  Arena arena;
  VariableArray destination{};
  const auto unpack = [&](CType count_type, ByteView packed) {
    return CatchError([&] {
      Unpacker(message.type, make_type(count_type), GetNativeAbi()).Unpack(packed, &destination, 1, arena);
    });
  };
  EXPECT_THAT(unpack(CType::kInt32, message.packed).value().what(),
              testing::StartsWith("element [1].counts[1]: value 5000000000 "));
  EXPECT_EQ(unpack(CType::kInt64, ParseHex("ffffffff0001")).value().code(), ErrorCode::kProtocol);
  EXPECT_EQ(destination.data, nullptr);
  ASSERT_FALSE(unpack(CType::kInt64, message.packed));
  EXPECT_EQ(PackMessage(make_type(CType::kInt64), &destination, 1, "ppc32").packed, message.packed);
  gauges[0].counts.length = 1;
  EXPECT_THROW(PackMessage(make_type(CType::kInt64), &source, 1, "ppc32"), Error);
}

// Draws a type whose scalars do not overlap and lie in [0, extent).
MemoryTypePtr DrawMemoryType(std::mt19937_64& random, int depth) {
  const uint64_t kind = depth == 0 ? 0 : random() % 5;
  if (kind == 0) return MakeScalar(static_cast<CType>(random() % kCTypeCount));
  const auto draw_gap = [&] { return static_cast<int64_t>(random() % 2 * (random() % 9)); };
  const MemoryTypePtr element = DrawMemoryType(random, depth - 1);
  if (kind == 1)
    return MemoryType::MakeStrided(element, random() % (depth == 1 ? 40 : 4), element->extent() + draw_gap());
  if (kind == 2)
    return MemoryType::MakeIndexed(element, {{2 * element->extent() + draw_gap(), random() % 3}, {0, 2}});
  std::vector<MemoryField> fields;
  int64_t offset = 0;
  for (uint64_t count = random() % 12; count > 0; --count) {
    fields.push_back(
        {"", offset += draw_gap(), random() % 3 == 0 ? element : DrawMemoryType(random, depth - 1)});
    offset += fields.back().type->extent();
  }
  return MemoryType::MakeRecord(offset + draw_gap(), fields);
}

// The reference for the plans: lists each scalar with its offset.
void FlattenType(const MemoryTypePtr& type, int64_t offset, std::vector<MemoryField>& scalars) {
  if (type->kind() == MemoryType::Kind::kScalar) scalars.push_back({"", offset, type});
  const bool is_strided = type->kind() == MemoryType::Kind::kStrided;
  for (const MemoryBlock& block :
       is_strided ? std::vector<MemoryBlock>{{0, type->element_count()}} : type->blocks()) {
    for (int64_t index = 0; index < static_cast<int64_t>(block.count); ++index) {
      FlattenType(type->element(), offset + block.offset + index * type->stride(), scalars);
    }
  }
  for (const MemoryField& field : type->fields()) FlattenType(field.type, offset + field.offset, scalars);
}

// Writes values that every ABI can hold to `memory`, and returns their packed form under `abi`.
Bytes DrawValues(std::mt19937_64& random, const std::vector<MemoryField>& scalars, const Abi& abi,
                 Bytes& memory) {
  Bytes packed;
  for (const MemoryField& field : scalars) {
    const Type& scalar = *field.type->packed_type();
    const ScalarFormat format = GetScalarFormat(scalar.c_type(), abi);
    std::fill_n(&memory[field.offset], field.type->extent(), 0);
    for (size_t component = 0; component < scalar.component_count(); ++component) {
      uint8_t* const value = &memory[field.offset + component * field.type->extent() / 2];
      ScalarFormat drawn_format = format.is_float() ? ScalarFormat{Encoding::kBinary32, 4} : format;
      if (scalar.c_type() == CType::kWchar || drawn_format.size > scalar.format().size)
        drawn_format = {Encoding::kUnsigned, 2};
      std::array<uint8_t, 8> drawn{};
      for (uint8_t& byte : drawn) byte = random();
      EXPECT_TRUE(ConvertScalar(drawn_format, drawn.data(), scalar.format(), value));
      packed.resize(packed.size() + format.size);
      EXPECT_TRUE(ConvertScalar(drawn_format, drawn.data(), format, &packed[packed.size() - format.size]));
    }
  }
  return packed;
}

TEST(PackingPropertyTest, PlansAgreeWithScalarByScalarConversion) {
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const MemoryTypePtr type = DrawMemoryType(random, 1 + static_cast<int>(seed % 3));
    const size_t count = 1 + random() % (type->extent() < 100 ? 400 : 3);
    const char* const abi_name = kProfileNames[random() % kProfileNames.size()];
    std::vector<MemoryField> scalars;
    FlattenType(MemoryType::MakeArray(type, {count}), 0, scalars);
    Bytes memory(count * type->extent(), 0xa5);
    const Bytes expected = DrawValues(random, scalars, ParseAbi(abi_name), memory);
    const Message message = PackMessage(type, memory.data(), count, abi_name);
    ASSERT_EQ(message.packed, expected);

    Bytes destination(memory.size(), 0xa5);
    ASSERT_EQ(ReceiveMessage(message, type, destination.data(), count, abi_name), scalars.size());
    ASSERT_EQ(destination, memory);
    // One struct of all scalars has the same flattened signature but another structure.
    destination.assign(memory.size(), 0xa5);
    ASSERT_EQ(ReceiveMessage(message, MemoryType::MakeStruct(scalars), destination.data(), 1),
              scalars.size());
    ASSERT_EQ(destination, memory);
  }
}

TEST(PackingPropertyTest, OneOutOfRangeValueAnywhereIsRefused) {
  const MemoryTypePtr wide = MakeScalar(CType::kInt64);
  for (size_t index = 0; index < 100; ++index) {
    std::vector<int64_t> values(100, index % 2 == 0 ? INT32_MAX : INT32_MIN);
    values[index] += index % 2 == 0 ? 1 : -1;
    std::vector<int32_t> destination(100);
    const Message message = PackMessage(wide, values.data(), 100, kProfileNames[index % 5]);
    const auto error =
        CatchError([&] { ReceiveMessage(message, MakeScalar(CType::kInt32), destination.data(), 100); });
    EXPECT_THAT(error.value().what(), testing::StartsWith("element [" + std::to_string(index) + "]"));
    EXPECT_THAT(destination, testing::Each(0));
  }
}

}  // namespace
}  // namespace metacomm
