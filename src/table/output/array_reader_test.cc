#include "table/output/array_reader.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <cmath>
#include <filesystem>
#include <random>

#include "base/files/file_system.h"
#include "datatype/scalar.h"
#include "table/output/formats/reader_process.h"

namespace metacomm {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

// Returns "SHAPE: VALUES", or the problem.
std::string ReadToText(const std::string& keys, const std::string& contents,
                       const char* abi_name = "x86_64") {
  const OutputDeclaration declaration = ParseOutputDeclarations({{OutputKind::kArray, "f" + keys}}).front();
  try {
    const TypedArray array = ReadOutputArray(declaration, contents, [&] { return ParseAbi(abi_name); });
    CheckFiniteValues(declaration, array);
    std::string text = fmt::format("{}:", fmt::join(array.shape, "x"));
    for (size_t offset = 0; offset < array.elements.size(); offset += array.format.size)
      AppendScalarText(array.format, &array.elements[offset], text += ' ');
    return text;
  } catch (const InvalidOutput& problem) {
    return problem.what();
  }
}

// A big-endian record of fewer than 128 bytes.
std::string MakeRecord(const std::string& contents) {
  const std::string marker = "\0\0\0"s + static_cast<char>(contents.size());
  return marker + contents + marker;
}

std::string MakeNpyFile(const std::string& header, const std::string& data) {
  return "\x93NUMPY\1\0"s + static_cast<char>(header.size()) + '\0' + header + data;
}

const std::string kOne = "\x3f\x80\0\0"s, kTwo = "\x40\0\0\0"s;

TEST(ArrayReaderTest, RawArraysHaveTheProducersFormat) {
  EXPECT_EQ(ReadToText(",type=long,offset=1,trailer=2", "h\0\0\1\0\xff\xff\xff\xfett"s, "ppc32"),
            "2: 256 -2");
  EXPECT_EQ(ReadToText(",type=long,shape=scalar", "\0\0\0\0\1\0\0\0"s), ": 4294967296");
  EXPECT_EQ(ReadToText(",type=long_double", "\0\0\0\0\0\0\0\xc0\xff\x3fpp"s, "i686"), "1: 1.5");
  EXPECT_EQ(ReadToText(",type=int8,shape=Nx2,row_header=1", "h\1\2h\3\4"), "2x2: 1 2 3 4");
  EXPECT_EQ(ReadToText(",type=float", std::string(16, '\0')), "4: 0 0 0 0");
  EXPECT_THAT(ReadToText(",type=float", "12345"), HasSubstr("has 5 bytes"));
  EXPECT_THAT(ReadToText(",type=int8,shape=Nx2", "123"), HasSubstr("expected a multiple of 2"));
  EXPECT_THAT(ReadToText(",type=float", "\x7f\x80\0\0"s, "ppc32"), HasSubstr("value inf at index 0"));
  EXPECT_EQ(ReadToText(",type=float,missing=nan", "\x7f\xc0\0\0"s, "ppc32"), "1: nan");
  EXPECT_THAT(ReadToText(",type=float", ""), HasSubstr("has no values"));
  EXPECT_THAT(ReadToText("", "1234"), HasSubstr("does not describe the type"));
}

TEST(ArrayReaderTest, FortranMarkersAreNeverValues) {
  const std::string records = MakeRecord(kOne + kTwo) + MakeRecord(kTwo + kOne);
  EXPECT_EQ(ReadToText(",type=float", records), "2x2: 1 2 2 1");
  EXPECT_EQ(ReadToText(",type=float,records=2", records), "2: 2 1");
  EXPECT_EQ(ReadToText(",type=float,records=2::2",
                       MakeRecord("abc") + MakeRecord(kOne) + MakeRecord("def") + MakeRecord(kTwo)),
            "2: 1 2");
  EXPECT_EQ(ReadToText(",type=float,format=fortran,offset=4", records), "2: 2 1");
  EXPECT_EQ(ReadToText(",type=float,offset=4,trailer=4", MakeRecord(kOne)), "1: 1");
  EXPECT_THAT(ReadToText(",type=float,offset=4,trailer=4", records),
              HasSubstr("markers of 2 Fortran records"));
  EXPECT_THAT(ReadToText(",type=float", MakeRecord("HEAD") + records),
              HasSubstr("records of different sizes"));
  EXPECT_EQ(ReadToText(",type=float,format=fortran", MakeRecord(kOne) + records), "5: 1 1 2 2 1");
  EXPECT_THAT(ReadToText(",type=int32", records), HasSubstr("format=fortran"));
  EXPECT_EQ(ReadToText(",type=int32,format=raw", MakeRecord("\0\0\0\7"s), "ppc32"), "3: 4 7 4");
  EXPECT_THAT(ReadToText(",type=float,format=fortran", records.substr(0, 28)),
              HasSubstr("markers do not match"));
}

TEST(ArrayReaderTest, TruncatedFileIsNeverRawNumbers) {
  const std::string record = MakeRecord(kOne + kTwo + kOne + kTwo), file = record + record + record;
  for (size_t size = 8; size < file.size(); size += 4) {
    if (size % record.size() == 0) continue;
    for (const char* keys : {",type=float", ",type=double"}) {
      EXPECT_THAT(ReadToText(keys, file.substr(0, size), "ppc32"), HasSubstr("ends within a Fortran record"))
          << size;
    }
  }
  EXPECT_THAT(ReadToText(",type=int32", file.substr(0, 32)), HasSubstr("ends within a Fortran record"));
  std::string swapped_file = "\0\0\4\0"s;
  while (swapped_file.size() < 512) swapped_file += kOne + kTwo;
  EXPECT_THAT(ReadToText(",type=float", swapped_file), HasSubstr("ends within a Fortran record"));
  EXPECT_EQ(ReadToText(",type=float", kTwo, "ppc32"), "1: 2");
  EXPECT_THAT(ReadToText(".nc,type=float", "\x89HDF"), HasSubstr("lacks the header of a .nc file"));
  EXPECT_EQ(ReadToText(",type=int32", "\4\0\0\0\4\0\0\0\4\0\0\0\4\0\0\0"s), "4: 4 4 4 4");
  EXPECT_EQ(ReadToText(",type=float", "\0\0\0\x10\0\0\0\x20"s, "ppc32"), "2: 2.2e-44 4.5e-44");
}

TEST(ArrayReaderTest, CrashOfALibraryIsAProblemOfTheFile) {
  EXPECT_THAT([] { ReadInChildProcess("NetCDF", 0, []() -> TypedArray { std::abort(); }); },
              testing::ThrowsMessage<InvalidOutput>(
                  HasSubstr("damaged NetCDF file: the library that read it ended with signal 6")));
}

TEST(ArrayReaderTest, DeclarationMustAgreeWithTheHeader) {
  const std::string file =
      MakeNpyFile("{'descr': '|i1', 'fortran_order': True, 'shape': (2, 3)}", "\1\4\2\5\3\6");
  EXPECT_EQ(ReadToText("", file), "2x3: 1 2 3 4 5 6");
  EXPECT_EQ(ReadToText(",shape=N", file), "6: 1 2 3 4 5 6");
  EXPECT_THAT(ReadToText(",shape=3x2", file), HasSubstr("has the shape 2x3; expected 3x2"));
  EXPECT_THAT(ReadToText(",type=float", file), HasSubstr("with the type int8_t, not float"));
  EXPECT_THAT(ReadToText(",type=int8,offset=66", file), HasSubstr("read by its header"));
  EXPECT_THAT(ReadToText(",precision=1", file), HasSubstr("precision needs float or double"));
  EXPECT_THAT(ReadToText(",format=netcdf", file), HasSubstr("is not a NetCDF file"));
  EXPECT_THAT(ReadToText("", file + file), HasSubstr("which describes 6"));
}

TEST(ArrayReaderTest, OtherFormatsAreNotRawNumbers) {
  EXPECT_THAT(ReadToText(",type=float", "PK\3\4abcd"), HasSubstr("zip archive"));
  EXPECT_THAT(ReadToText(",type=double", "\1\0\0\0\1\0\0\0    FLOW-JA-FACE12345678"s),
              HasSubstr("budget file"));
  EXPECT_THAT(ReadToText(",type=float", "1.5 2.5 3.5 4.5\n"), HasSubstr("--output-column"));
  for (const char* text : {"1.5\n", "12.5 3.5", "flow\n1.5 2.5"})
    EXPECT_THAT(ReadToText(",type=float", text), HasSubstr("--output-column"));
  EXPECT_EQ(ReadToText(",type=float", "q=\nAq=\nA"), "2: 8.64 8.64");
  EXPECT_THAT(ReadToText(",type=double", "\1\0\0\0\1\0\0\0 STORAGE-AQUEOUS12345678"s),
              HasSubstr("budget file"));
}

TEST(ArrayReaderTest, EsriGridFollowsItsHeader) {
  const std::string header = "NCOLS 2\r\nnrows 2\r\nxllcenter 10\r\nyllcenter 0\r\ncellsize 0,5\r\n";
  EXPECT_EQ(ReadToText("", header + "1 2,5 3\r\n4\r\n"), "2x2: 1 2.5 3 4");
  EXPECT_EQ(ReadToText(",missing=-1", header + "NODATA_value -9\n1 -9 -1 4\n"), "2x2: 1 -1 -1 4");
  EXPECT_EQ(ReadToText(",missing=-1", header + "NODATA_value -3.40282e+38\n1 -3.4028235e+38 -3e38 4\n"),
            "2x2: 1 -1 -3e+38 4");
  EXPECT_EQ(ReadToText(",missing=-1", header + "NODATA_value -9999.9\n1 -9999.900390625 -9999.8 4\n"),
            "2x2: 1 -1 -9999.8 4");
  EXPECT_EQ(ReadToText(",missing=-1", header + "NODATA_value 99999999\n1 99999999 100000001 4\n"),
            "2x2: 1 -1 100000001 4");
  EXPECT_THAT(ReadToText("", header + "NODATA_value -9x\n1 2 3 4\n"), HasSubstr("missing=VALUE"));
  EXPECT_THAT(ReadToText("", header + "1 2 3\r\n"), HasSubstr("has 3 values, but its ESRI ASCII header"));
  EXPECT_THAT(ReadToText("", header + "1.25 2.25\n3.25 4.2"), HasSubstr("without a final line end"));
  EXPECT_EQ(ReadToText("", header + "1.25 2.25\n3.25 4.2 "), "2x2: 1.25 2.25 3.25 4.2");
}

// A comment makes the general reader take the grid.
TEST(ArrayReaderTest, PlainGridHasTheValuesAndProblemsOfAnyOther) {
  const std::vector<std::string> odd_cells = {"1D2",
                                              "1e",
                                              "-",
                                              ".",
                                              "1.",
                                              "-.5",
                                              "-0",
                                              "+1",
                                              "1-2",
                                              "1e400",
                                              "1e-400",
                                              "1e23",
                                              "16777217",
                                              "2147483648",
                                              "-2147483648",
                                              "NA",
                                              "9007199254740993",
                                              "1.2.3",
                                              "1e0005"};
  std::mt19937_64 random(1);
  const auto make_cell = [&] {
    const double value =
        std::normal_distribution()(random) * std::pow(10, static_cast<int>(random() % 40) - 20);
    const auto precision = static_cast<int>(random() % 17);
    const std::array cells = {
        fmt::format("{:.{}e}", value, precision), fmt::format("{:.{}f}", value, precision),
        fmt::format("{:.{}G}", value, precision), std::to_string(static_cast<int32_t>(random()) >> precision),
        odd_cells[random() % odd_cells.size()]};
    return cells.at(random() % cells.size()) + std::array{" ", "\t", "\r\n"}.at(random() % 3);
  };
  int grid_count = 0;
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    std::string text = "ncols 2\nnrows 1\n";
    for (uint64_t count = random() % 10 == 0 ? 3 : 2; count > 0; --count) text += make_cell();
    const char* keys =
        std::array{"", ",type=double", ",type=float", ",type=int32", ",type=int64"}.at(iteration % 5);
    const std::string values = ReadToText(keys, text);
    ASSERT_EQ(values, ReadToText(keys, text + "\n# comment\n")) << keys << ": " << text;
    grid_count += values.starts_with("1x2") ? 1 : 0;
  }
  EXPECT_GT(grid_count, 3000);
}

TEST(ArrayReaderTest, LargeArraysOfReaderProcessesStayApart) {
  const auto read_arrays = [](char byte) {
    return ReadInChildProcess("test", 0, [&] {
      TypedArray array = MakeEmptyArray(CType::kUint8);
      array.coordinates = {array};
      array.coordinates[0].AppendElements(std::string(1 << 20, byte));
      array.AppendElements(std::string(2 << 20, static_cast<char>(byte + 1)));
      return array;
    });
  };
  const TypedArray first = read_arrays('a'), second = read_arrays('c');
  EXPECT_TRUE(first.coordinates[0].elements.IsInArena());
  EXPECT_TRUE(AsText(first.coordinates[0].elements) == std::string(1 << 20, 'a'));
  EXPECT_TRUE(AsText(first.elements) == std::string(2 << 20, 'b'));
  EXPECT_TRUE(AsText(second.coordinates[0].elements) == std::string(1 << 20, 'c'));
  EXPECT_TRUE(AsText(second.elements) == std::string(2 << 20, 'd'));
}

// The invariant of staged outputs: if MayHaveValues is false, a model that appends its rows gets only those
// saved.
TEST(ArrayReaderTest, StartWithoutValuesAddsNoneToAnOutput) {
  const std::vector<std::string> lines = {"gauge,flow", "# 2 gauges", "upper,inf", "upper,NaN", "upper,NA",
                                          "upper,7",    "Run 12",     "",          "inf,inf",   "Total,7"};
  const std::vector<std::string> settings = {",column=flow",          ",column=flow,missing=-1",
                                             ",column=2,skip=1",      ",column=2,skip=2",
                                             ",column=flow,footer=1", ",column=flow,shape=3"};
  std::mt19937 random(1);
  int header_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const std::string& keys = settings[random() % settings.size()];
    const OutputDeclaration declaration =
        ParseOutputDeclarations({{OutputKind::kColumn, "f" + keys}}).front();
    std::string start;
    for (uint32_t count = 1 + random() % 3; count > 0; --count)
      start += lines[random() % lines.size()] + '\n';
    if (MayHaveValues(declaration, start)) continue;
    try {
      const TypedArray array = ReadOutputArray(declaration, start + "a,1\nb,1\nc,1\n", GetNativeAbi);
      ++header_count;
      for (size_t offset = 0; offset < array.elements.size(); offset += sizeof(double))
        ASSERT_EQ(ReadDouble(array.format, &array.elements[offset]), 1) << keys << ": " << start;
    } catch (const InvalidOutput&) {
      continue;
    }
  }
  EXPECT_GT(header_count, 100);
}

TEST(ArrayReaderTest, RunOfTheFirstReadersRefusesTheFilesThatTheyIgnored) {
  std::string directory = std::filesystem::path(testing::TempDir()) / "array_reader_XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const std::string header = "ncols 1\nnrows 1\nbyteorder m\npixeltype ";
  const auto read_with_file = [&](const std::string& name, const std::string& text) -> std::string {
    ReplaceFile(directory + "/f.hdr", header + "float\n");
    ReplaceFile(directory + '/' + name, text);
    OutputDeclaration declaration = ParseOutputDeclarations({{OutputKind::kArray, "f.bil"}}).front();
    declaration.reader_version = kFirstReaderVersion;
    std::string refusal;
    try {
      ReadOutputArray(declaration, kOne, GetNativeAbi, {directory + "/f.bil"});
    } catch (const Error& error) {
      refusal = error.what();
    }
    std::filesystem::remove(directory + '/' + name);
    return refusal;
  };
  EXPECT_EQ(read_with_file("f.bil.aux.xml", "<Scale>1</Scale>"), "");
  EXPECT_EQ(read_with_file("f.prj", R"(LOCAL_CS["grid",UNIT["metre",1]])"), "");
  EXPECT_THAT(read_with_file("f.bil.aux.xml", "<Offset>2</Offset>"), HasSubstr("an offset"));
  EXPECT_THAT(read_with_file("f.bil.aux.xml", "<SRS>EPSG:26914</SRS>"), HasSubstr("an SRS"));
  EXPECT_THAT(read_with_file("f.bil.aux.xml", "<GeoTransform>0,1,0,0,0,-1</GeoTransform>"),
              HasSubstr("a GeoTransform"));
  EXPECT_THAT(read_with_file("f.bil.msk", "II"), HasSubstr("a mask"));
  EXPECT_THAT(read_with_file("f.wld", "1\n0\n0\n-1\n0\n0\n"), HasSubstr("the world file .wld"));
  EXPECT_THAT(read_with_file("f.prj", "EPSG:26914"), HasSubstr("an EPSG code"));
  EXPECT_THAT(read_with_file("f.hdr", header + "float32\n"), HasSubstr("the pixeltype"));
  std::filesystem::remove_all(directory);
}

TEST(ArrayReaderTest, RunOfTheFirstReadersRefusesAScaledMissingValue) {
  OutputDeclaration declaration{.missing_value = "-9.9"};
  const auto unpack_marker = [&] {
    TypedArray array = MakeEmptyArray(CType::kInt16);
    array.AppendNumber<int16_t>(-99);
    array.UnpackValues(0.1F, 0, CType::kDouble, &declaration);
  };
  EXPECT_NO_THROW(unpack_marker());
  declaration.reader_version = kFirstReaderVersion;
  EXPECT_THROW(unpack_marker(), Error);
}

}  // namespace
}  // namespace metacomm
