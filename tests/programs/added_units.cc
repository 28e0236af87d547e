// Each outcome adds a unit whose input is its result, until there are 20. Unit 5 fails.
#include <metacomm.hpp>

int main() {
  std::vector<int64_t> inputs = {0};
  const auto add_unit = [&](int64_t input) {
    if (inputs.size() == 20) return;
    inputs.push_back(input);
    mc::AddUnits(1);
  };
  mc::Ensemble<int64_t, int64_t> ensemble;
  ensemble.unit_count = 1;
  ensemble.make_input = [&](uint64_t unit_id) { return inputs.at(unit_id); };
  ensemble.compute_result = [](int64_t input) {
    if (input == 5) throw std::runtime_error("diverged");
    return input + 1;
  };
  ensemble.handle_result = [&](uint64_t, int64_t result) { add_unit(result); };
  ensemble.handle_error = [&](uint64_t, const mc::Error&) { add_unit(100); };
  try {
    mc::AddUnits(1);
  } catch (const mc::Error&) {  // It is refused outside of the handlers.
    return ensemble.Run();
  }
  return 2;
}
