#include "table/output/output_declaration.h"

#include <gmock/gmock.h>

#include "datatype/packed_value.h"
#include "datatype/scalar.h"

namespace metacomm {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

// Returns the packed values as text, or the problem.
std::string PackToText(OutputKind kind, const std::string& option, std::string_view contents,
                       const char* abi_name = "native") {
  const OutputDeclaration declaration = ParseOutputDeclarations({{kind, option}}).front();
  const Abi abi = ParseAbi(abi_name);
  Bytes packed;
  std::string text = PackOutput(declaration, abi, true, contents, packed);
  if (!text.empty()) return text;
  TypePtr type = declaration.MakeType(abi);
  EXPECT_EQ(MeasureValue(*type, packed), packed.size());
  size_t offset = type->has_fixed_size() ? 0 : kArrayLengthSize;
  while (type->kind() != Type::Kind::kScalar) type = type->element();
  for (; offset < packed.size(); offset += type->size())
    AppendScalarText(type->format(), &packed[offset], text += ' ');
  return text;
}

TEST(OutputDeclarationTest, ArraysHaveTheProducersFormat) {
  constexpr auto kArray = OutputKind::kArray;
  EXPECT_EQ(PackToText(kArray, "f,type=long,offset=1,trailer=2", "h\0\0\1\0\xff\xff\xff\xfett"sv, "ppc32"),
            " 256 -2");
  EXPECT_EQ(PackToText(kArray, "f,type=long,shape=scalar", "\0\0\0\0\1\0\0\0"sv, "x86_64"), " 4294967296");
  EXPECT_EQ(PackToText(kArray, "f,type=long_double", "\0\0\0\0\0\0\0\xc0\xff\x3fpp"sv, "i686"), " 1.5");
  EXPECT_THAT(PackToText(kArray, "f,type=float", "12345"), HasSubstr("has 5 bytes"));
  EXPECT_THAT(PackToText(kArray, "f,type=int8,shape=Nx2", "123"), HasSubstr("expected a multiple of 2"));
  EXPECT_THAT(PackToText(kArray, "f,type=float", "\x7f\x80\0\0"sv, "ppc32"),
              HasSubstr("value inf at index 0"));
  EXPECT_THAT(PackToText(kArray, "f,type=float", ""), HasSubstr("has no values"));
  EXPECT_THAT(PackToText(OutputKind::kFile, "f,size=4", "123"), HasSubstr("has 3 bytes; expected 4"));
}

TEST(OutputDeclarationTest, ColumnsAreReadStrictly) {
  constexpr auto kColumn = OutputKind::kColumn;
  EXPECT_EQ(PackToText(kColumn, "f,column=q", "Report\n t  Q\n 1  1.5D+01\n 2  +2.5-101\n"), " 15 2.5e-101");
  EXPECT_EQ(PackToText(kColumn, "f,column=2,skip=1,type=int64", "t,n\r\n1,9007199254740993\r\n"),
            " 9007199254740993");
  EXPECT_EQ(PackToText(kColumn, "f,skip=2,shape=2x2,type=float", "ncols 2\nnrows 2\n0.1 2\n3 4\n"),
            " 0.1 2 3 4");
  EXPECT_THAT(PackToText(kColumn, "f,column=2", "1 2 3\n4 6\n"),
              HasSubstr("has 2 cells on line 2; expected 3"));
  EXPECT_THAT(PackToText(kColumn, "f,skip=1", "x\n1\n*****\n"), HasSubstr("has '*****' on line 3"));
  EXPECT_THAT(PackToText(kColumn, "f", "2020-10\n"), HasSubstr("has '2020-10'"));
  EXPECT_EQ(PackToText(kColumn, "f,type=float", "1e-50 -1.0-101"), " 0 -0");
  EXPECT_THAT(PackToText(kColumn, "f,type=float", "1e50"), HasSubstr("expected a number of type float"));
  EXPECT_THAT(PackToText(kColumn, "f", "1,,2\n"), HasSubstr("has ''"));
  EXPECT_THAT(PackToText(kColumn, "f,type=int32", "4294967296\n"),
              HasSubstr("expected a number of type int32"));
  EXPECT_THAT(PackToText(kColumn, "f,column=q", "a,b\n1,2\n"), HasSubstr("has no column 'q'"));
}

TEST(OutputDeclarationTest, NeverReadsAnotherColumn) {
  constexpr auto kColumn = OutputKind::kColumn;
  EXPECT_THAT(PackToText(kColumn, "f,column=Q", "Time Q H\n2020 1 2.5 7\n2020 2 3.5 8\n"),
              HasSubstr("has 4 cells on line 2, but 3 in its header"));
  EXPECT_THAT(PackToText(kColumn, "f,column=Q", "Time step Q H\n1 2.5 7\n2 3.5 8\n"),
              HasSubstr("has 3 cells on line 2, but 4 in its header"));
  EXPECT_THAT(PackToText(kColumn, "f,column=2", "01.01.2020\t2,5\n02.01.2020\t3,5\n"),
              HasSubstr("has '2,5'"));
  EXPECT_EQ(PackToText(kColumn, "f,column=Q", "# t Q\n1 2.5\n"), " 2.5");
  EXPECT_EQ(PackToText(kColumn, "f,column=Q", ",Q,note,\n1,2.5,\n"), " 2.5");
  EXPECT_EQ(PackToText(kColumn, "f,column=2", "# flow, m3/s\n1 2.5\n2 3.5\n"), " 2.5 3.5");
}

TEST(OutputDeclarationTest, RefusesInvalidDeclarations) {
  for (const char* text : {"f", "/f,type=int", "a/../../f,type=int", "f,type=int,shape=0",
                           "f,type=int,column=1", "stdout=f,type=int", "a b=f,type=int", ",type=int"}) {
    EXPECT_THROW(ParseOutputDeclarations({{OutputKind::kArray, text}}), Error) << text;
  }
}

}  // namespace
}  // namespace metacomm
