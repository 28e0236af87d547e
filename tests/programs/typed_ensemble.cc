// Exercises metacomm.hpp. The master reads the results back from the directory that is its argument.
#include <cstdio>
#include <metacomm.hpp>

namespace {

enum class Season : uint8_t { kDry, kWet };

struct Gauge {
  std::string name;
  int64_t reading = 0;
  MC_FIELDS(name, reading)
};

struct Input {
  Season season = Season::kDry;
  int32_t index = 0;
  MC_FIELDS(season, index)
};

struct Result {
  bool is_wet = false;
  long double volume = 0;
  float depth[2][3] = {};
  std::array<std::string, 2> labels;
  std::vector<Gauge> gauges;
  std::vector<std::vector<int16_t>> rows;
  std::complex<double> phase;
  MC_FIELDS(is_wet, volume, depth, labels, gauges, rows, phase)
};

constexpr uint64_t kFailingUnit = 3;

void Check(bool condition, const char* description) {
  if (!condition) throw std::logic_error(std::string("check failed: ") + description);
}

Result ComputeResult(const Input& input) {
  if (input.index == kFailingUnit) throw std::runtime_error("the solver diverged");
  Result result;
  result.is_wet = input.season == Season::kWet;
  result.volume = input.index + 0x1p-40L;
  result.depth[1][2] = mc::GetSharedInput<std::vector<float>>().at(1);
  result.labels[1] = std::to_string(input.index);
  result.gauges.assign(input.index, {"outlet", int64_t{1} << 40});
  result.rows = {{}, {1, -2}};
  result.phase = {1, -2.1};
  return result;
}

void CheckResult(uint64_t unit_id, const Result& result) {
  Check(result.is_wet == (unit_id % 2 == 1) && result.volume == unit_id + 0x1p-40L, "scalars");
  Check(result.depth[1][2] == 2.5F && result.labels[1] == std::to_string(unit_id), "arrays");
  Check(result.gauges.size() == unit_id && result.rows.at(1).at(1) == -2 && result.phase.imag() == -2,
        "vectors");
  for (const Gauge& gauge : result.gauges)
    Check(gauge.name == "outlet" && gauge.reading >> 40 == 1, "gauges");
}

}  // namespace

int main(int /*argc*/, char** argv) {
  mc::SetFieldUnits<Result>("depth", "m");
  mc::SetFieldPrecision<Result>("phase", 0.5);
  int result_count = 0;
  std::string failure_message;
  mc::Ensemble<Input, Result, std::vector<float>> ensemble;
  ensemble.unit_count = 5;
  ensemble.make_shared_input = [] { return std::vector{0.5F, 2.5F}; };
  ensemble.make_input = [](uint64_t unit_id) {
    return Input{static_cast<Season>(unit_id % 2), static_cast<int32_t>(unit_id)};
  };
  ensemble.compute_result = ComputeResult;
  ensemble.handle_result = [&](uint64_t unit_id, const Result& result) {
    CheckResult(unit_id, result);
    ++result_count;
  };
  ensemble.handle_error = [&](uint64_t, const mc::Error& error) { failure_message = error.what(); };
  ensemble.plan_next_round = [](uint64_t unit_count) { return unit_count < 10 ? 5 : 0; };
  const int status = ensemble.Run();
  Check(result_count == 9 && failure_message.find("the solver diverged") != std::string::npos, "outcomes");

  mc::Results results(argv[1]);
  Check(results.GetUnitCounts().saved_count == 9, "counts");
  CheckResult(8, results.ReadResult<Result>(8));
  Check(results.ReadField<std::string>(8, "gauges[2].name") == "outlet", "string field");
  Check(results.ReadField<std::array<double, 3>>(8, "depth[1]")[2] == 2.5, "array field");
  try {
    results.ReadField<int32_t>(8, "gauges[0].reading");
  } catch (const mc::Error& error) {
    if (error.code() == MC_ERR_CONVERSION) std::puts("passed");
  }
  return status;
}
