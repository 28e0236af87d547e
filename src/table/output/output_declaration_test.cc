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

TEST(OutputDeclarationTest, RefusesInvalidDeclarations) {
  for (const char* text : {"f", "/f,type=int", "a/../../f,type=int", "f,type=int,shape=0",
                           "f,type=int,column=1", "stdout=f,type=int", "a b=f,type=int", ",type=int"}) {
    EXPECT_THROW(ParseOutputDeclarations({{OutputKind::kArray, text}}), Error) << text;
  }
}

}  // namespace
}  // namespace metacomm
