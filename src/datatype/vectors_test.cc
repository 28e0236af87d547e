// Checks every row of the files in testdata/ (see its README.md).
#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "testing/datatype_support.h"

namespace metacomm {
namespace {

std::vector<std::string> ReadLines(const std::string& file_name) {
  std::ifstream file(METACOMM_SOURCE_DIRECTORY "/src/datatype/testdata/" + file_name);
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

std::vector<std::vector<std::string>> ReadRows(const std::string& file_name) {
  std::vector<std::vector<std::string>> rows;
  for (const std::string& line : ReadLines(file_name)) {
    std::istringstream stream(line);
    rows.emplace_back();
    for (std::string cell; std::getline(stream, cell, '\t');) rows.back().push_back(cell);
  }
  if (!rows.empty()) rows.erase(rows.begin());
  return rows;
}

// Converts a memory image. Returns the refusal, after checking that it left the destination untouched.
std::optional<Error> ConvertImage(const MemoryTypePtr& source_type, const Abi& source_abi,
                                  const Bytes& source, const MemoryTypePtr& destination_type,
                                  const Abi& destination_abi, Bytes& destination) {
  const Packer packer(source_type, source_abi);
  Bytes packed;
  packer.Pack(source.data(), 1, packed);
  const Unpacker unpacker(ParseType(SerializeType(*packer.type())), destination_type, destination_abi);
  const Bytes original = destination;
  Arena arena;
  auto error = CatchError([&] { unpacker.Unpack(packed, destination.data(), 1, arena); });
  if (error) {
    EXPECT_EQ(error->code(), ErrorCode::kConversion);
    EXPECT_EQ(destination, original);
  }
  return error;
}

MemoryTypePtr MakeStructType(const nlohmann::json& types, const std::string& abi_name) {
  std::map<std::string, MemoryTypePtr> records;
  MemoryTypePtr record;
  for (const auto& type : types) {
    std::vector<MemoryField> fields;
    for (const auto& field : type["fields"]) {
      const std::string type_name = field["c_type"];
      const auto c_type = FindCType(type_name);
      MemoryTypePtr field_type =
          c_type ? MemoryType::MakeScalar(*c_type, ParseAbi(abi_name)) : records.at(type_name);
      if (!field["dimensions"].empty()) field_type = MemoryType::MakeArray(field_type, field["dimensions"]);
      fields.push_back({field["name"], field["offset"][abi_name], field_type});
    }
    record = records[type["name"]] = MemoryType::MakeRecord(type["size"][abi_name], fields);
  }
  return record;
}

TEST(VectorsTest, ProfilesMatchMeasuredAbis) {
  const auto rows = ReadRows("abi_profiles.tsv");
  ASSERT_EQ(rows.size(), 115U);
  for (const auto& row : rows) {
    SCOPED_TRACE(row[0] + " " + row[1]);
    const MemoryTypePtr type = MemoryType::MakeScalar(FindCType(row[1]).value(), ParseAbi(row[0]));
    const ScalarFormat format = type->packed_type()->format();
    EXPECT_EQ(type->extent(), std::stoi(row[2]));
    EXPECT_EQ(format.byte_order == ByteOrder::kBig, row[4] == "big" || format.size == 1);
    EXPECT_EQ(format.is_integer() ? format.encoding == Encoding::kSigned ? "signed" : "unsigned"
                                  : GetFormatName(format),
              row[5]);
    EXPECT_EQ(type->packed_type()->component_count(), std::stoul(row[7]));
  }
}

TEST(VectorsTest, ScalarsConvertOrAreRefused) {
  const auto rows = ReadRows("scalar_vectors.tsv");
  ASSERT_EQ(rows.size(), 2471U);
  for (const auto& row : rows) {
    SCOPED_TRACE(testing::PrintToString(row));
    const CType c_type = FindCType(row[0]).value();
    const Abi source_abi = ParseAbi(row[1]);
    const Abi destination_abi = ParseAbi(row[3]);
    const MemoryTypePtr source_type = MemoryType::MakeScalar(c_type, source_abi);
    const MemoryTypePtr destination_type = MemoryType::MakeScalar(c_type, destination_abi);
    const Bytes source = ParseHex(row[2]);
    Bytes destination(destination_type->extent(), 0xa5);
    const auto error =
        ConvertImage(source_type, source_abi, source, destination_type, destination_abi, destination);
    // A stand-in that declares the destination ABI must produce that ABI's bytes, or refuse.
    Bytes stand_in_bytes;
    const auto stand_in_error =
        CatchError([&] { Packer(source_type, destination_abi).Pack(source.data(), 1, stand_in_bytes); });
    ASSERT_EQ(error.has_value(), row[4] == "refused");
    ASSERT_EQ(stand_in_error.has_value(), row[4] == "refused");
    if (error) continue;
    EXPECT_EQ(destination, ParseHex(row[4]));
    Bytes real_bytes;
    Packer(destination_type, destination_abi).Pack(destination.data(), 1, real_bytes);
    EXPECT_EQ(stand_in_bytes, real_bytes);
  }
}

TEST(VectorsTest, StructsConvertOrNameTheRefusedField) {
  const auto lines = ReadLines("struct_vectors.jsonl");
  ASSERT_EQ(lines.size(), 150U);
  for (const std::string& line : lines) {
    const auto row = nlohmann::json::parse(line);
    SCOPED_TRACE(row["id"].dump());
    const std::string source_abi = row["source_abi"];
    const std::string destination_abi = row["destination_abi"];
    const MemoryTypePtr destination_type = MakeStructType(row["types"], destination_abi);
    Bytes destination(destination_type->extent());
    const auto error =
        ConvertImage(MakeStructType(row["types"], source_abi), ParseAbi(source_abi),
                     ParseHex(row["source_hex"]), destination_type, ParseAbi(destination_abi), destination);
    ASSERT_EQ(error.has_value(), row["expected"] == "refused");
    if (error) {
      EXPECT_THAT(error->what(),
                  testing::StartsWith("field " + row["refused_path"].get<std::string>() + ": value "));
    } else {
      EXPECT_EQ(destination, ParseHex(row["expected"]));
    }
  }
}

}  // namespace
}  // namespace metacomm
