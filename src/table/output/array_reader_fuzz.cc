// The input is the keys of a declaration, a line feed, and the contents of an output. They must be refused,
// or give an array whose type describes its elements.
#include "table/output/array_reader.h"
#include "table/output/formats/array_formats.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  const std::string_view input = AsText({data, size});
  const size_t line_size = input.find('\n');
  if (line_size == std::string_view::npos) return 0;
  const std::string_view contents = input.substr(line_size + 1);
  // Their libraries parse these, and a few bytes may validly expand to gigabytes.
  if (IsNetcdfFile(contents) || IsTiffFile(contents)) return 0;
  for (const OutputKind kind : {OutputKind::kArray, OutputKind::kColumn}) {
    try {
      const OutputDeclaration declaration =
          ParseOutputDeclarations({{kind, "v=f" + std::string(input.substr(0, line_size))}}).front();
      declaration.MakeField();
      const TypedArray array = ReadOutputArray(declaration, contents,
                                               [&] { return ParseAbi(size % 2 == 0 ? "x86_64" : "ppc32"); });
      METACOMM_CHECK(CountElements(array.shape) * array.format.size == array.elements.size());
      METACOMM_CHECK(array.MakeType()->has_fixed_size() != array.has_variable_length);
      CheckFiniteValues(declaration, array);
    } catch (const InvalidOutput& problem) {
      METACOMM_CHECK(*problem.what() != '\0');
    } catch (const Error& error) {
      METACOMM_CHECK(error.code() == ErrorCode::kInvalidArgument);
    }
  }
  return 0;
}
