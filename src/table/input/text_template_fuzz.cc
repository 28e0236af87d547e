// Renders an arbitrary template with arbitrary cells. A number must keep its value in a field of any width.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/error.h"
#include "table/input/number_text.h"
#include "table/input/text_template.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace metacomm;
  using Syntax = TextTemplate::Syntax;
  FuzzedDataProvider input(data, size);
  const FixedField field{0, input.ConsumeIntegralInRange<size_t>(1, 24), true};
  const Syntax syntax = input.PickValueInArray({Syntax::kBraces, Syntax::kFile, Syntax::kShellScript});
  const std::string cell = input.ConsumeRandomLengthString(40), name = input.ConsumeRandomLengthString(8);
  const std::optional<double> value =
      ClassifyCell(cell) != CellKind::kText ? ParseNumber<double>(cell) : std::nullopt;
  if (const auto text = field.FormatCell(cell); text && value)
    METACOMM_CHECK(text->size() <= field.width && text->find('.') != std::string::npos &&
                   ParseNumber<double>(*text) == value);
  if (const auto rounded = field.RoundCell(cell)) METACOMM_CHECK(field.FormatCell(*rounded).has_value());

  const std::string text = input.ConsumeRemainingBytesAsString();
  TextTemplate::ListNames(text, syntax);
  try {
    const TextTemplate text_template(text, syntax, "template", NameIndex({"a", name}));
    const std::string_view cells[] = {cell, "25"};
    if (!text_template.CheckCells(cells)) text_template.Render(UINT32_MAX, cells);
  } catch (const Error& error) {
    METACOMM_CHECK(error.code() == ErrorCode::kInvalidArgument);
  }
  return 0;
}
