#include "data_sets.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <random>
#include <regex>

#include "base/byte_stream.h"
#include "datatype/packing.h"

extern "C" {
#include "workload.h"
}

namespace metacomm {
namespace {

using Random = std::mt19937_64;

double DrawUniform(Random& random, double low, double high) {
  return std::uniform_real_distribution(low, high)(random);
}

MemoryTypePtr MakeArrayType(CType c_type, uint64_t count) {
  return MemoryType::MakeArray(MemoryType::MakeScalar(c_type), {count});
}

DataSet MakeDataSet(const MemoryTypePtr& type, const Abi& abi,
                    std::function<void(uint64_t, void*)> compute_result) {
  const Packer packer(type, abi);
  return {packer.type(), [=, compute = std::move(compute_result)](uint64_t unit_id) {
            Arena arena;
            void* const result = arena.Allocate(type->extent());
            compute(unit_id, result);
            Bytes packed;
            packer.Pack(result, 1, packed);
            return packed;
          }};
}

// An array without a declared shape, from a model that draws its parameters.
template <typename Value, typename Model>
DataSet MakeArrayDataSet(CType c_type, size_t count, const Abi& abi, Model model) {
  return MakeDataSet(MakeArrayType(c_type, count), abi, [=](uint64_t unit_id, void* result) {
    Random random(unit_id);
    std::ranges::transform(model(random, count), static_cast<Value*>(result),
                           [](double value) { return static_cast<Value>(value); });
  });
}

DataSet MakeWorkloadDataSet(const std::string& specification, const Abi& abi) {
  const workload* const work = create_workload((specification + ",units=100000000").c_str());
  MemoryTypePtr type = MakeArrayType(CType::kFloat, work->result_size / sizeof(float));
  if (work->kind == KIND_RANDOM) type = MakeArrayType(CType::kUint64, work->result_size / 8);
  if (work->kind == KIND_HYDROGRAPH64)
    type = MakeArrayType(CType::kDouble, work->result_size / sizeof(double));
  if (work->kind == KIND_MIXED) {
    const auto make_scalar = [](CType c_type) { return MemoryType::MakeScalar(c_type); };
    type = MemoryType::MakeRecord(
        sizeof(member_result),
        {{"is_floodplain_wet", offsetof(member_result, is_floodplain_wet), make_scalar(CType::kSignedChar)},
         {"member_id", offsetof(member_result, member_id), make_scalar(CType::kLong)},
         {"peak_day", offsetof(member_result, peak_day), make_scalar(CType::kShort)},
         {"total_volume", offsetof(member_result, total_volume), make_scalar(CType::kLongDouble)},
         {"flooded_cell_count", offsetof(member_result, flooded_cell_count), make_scalar(CType::kLong)},
         {"peak_discharge", offsetof(member_result, peak_discharge), make_scalar(CType::kDouble)},
         {"hydrograph", offsetof(member_result, hydrograph), MakeArrayType(CType::kFloat, MEMBER_DAY_COUNT)},
         {"maximum_depth", offsetof(member_result, maximum_depth),
          MemoryType::MakeArray(MakeArrayType(CType::kFloat, COLUMN_COUNT), {MEMBER_ROW_COUNT})}});
  }
  return MakeDataSet(type, abi, [work](uint64_t unit_id, void* result) {
    member_input input{};
    make_unit_input(work, unit_id, &input);
    compute_unit_result(work, &input, result);
  });
}

DataSet MakeFileDataSet(const std::string& path, const std::string& type_name, size_t count, const Abi& abi) {
  const auto c_type = FindCType(type_name);
  if (!c_type) throw Error(ErrorCode::kInvalidArgument, "unknown C type '" + type_name + "'");
  const MemoryTypePtr type = MakeArrayType(*c_type, count);
  return MakeDataSet(type, abi, [=](uint64_t unit_id, void* result) {
    std::ifstream file(path, std::ios::binary);
    if (!file.seekg(static_cast<int64_t>(unit_id) * type->extent())
             .read(static_cast<char*>(result), type->extent())) {
      throw Error(ErrorCode::kInvalidArgument, fmt::format("cannot read result {} of {}", unit_id, path));
    }
  });
}

// An HBV-type model with snow, soil and two reservoirs: 9 parameters, and several thresholds.
std::vector<double> SimulateHbv(Random& random, Random weather, size_t day_count) {
  const double melt_temperature = DrawUniform(random, -1, 2), melt_rate = DrawUniform(random, 2, 6);
  const double capacity = DrawUniform(random, 100, 400), exponent = DrawUniform(random, 1, 4);
  const double percolation_limit = DrawUniform(random, 0.5, 3), spill_level = DrawUniform(random, 10, 50);
  const double spill_rate = DrawUniform(random, 0.2, 0.5), upper_rate = DrawUniform(random, 0.05, 0.2);
  const double lower_rate = DrawUniform(random, 0.005, 0.05);
  double snow = 0, soil = capacity / 2, upper = 0, lower = 20;
  std::vector<double> flows(day_count);
  for (size_t day = 0; day < day_count; ++day) {
    const double temperature =
        7 + 12 * std::sin(static_cast<double>(day) / 58.13) + DrawUniform(weather, -5, 5);
    const double precipitation = std::max(0.0, -8 * std::log(DrawUniform(weather, 1e-9, 1)) - 8);
    snow += precipitation;
    const double water = temperature < melt_temperature
                             ? 0
                             : std::min(snow, precipitation + melt_rate * (temperature - melt_temperature));
    snow -= water;
    const double recharge = water * std::pow(std::min(soil / capacity, 1.0), exponent);
    soil += water - recharge - 0.2 * std::max(temperature, 0.0) * soil / capacity;
    upper += recharge;
    const double percolation = std::min(upper, percolation_limit);
    upper -= percolation;
    const double quick_flow = spill_rate * std::max(upper - spill_level, 0.0) + upper_rate * upper;
    upper -= quick_flow;
    lower += percolation;
    flows[day] = quick_flow + lower_rate * lower;
    lower -= lower_rate * lower;
  }
  return flows;
}

std::vector<double> SimulateSharedWeather(Random& random, size_t count) {
  return SimulateHbv(random, Random(~0ULL), count);
}
std::vector<double> SimulateOwnWeather(Random& random, size_t count) {
  return SimulateHbv(random, Random(random()), count);
}

// The signed elevation of a damped wave in a lake of 80 columns, in float32 arithmetic. Land is NaN.
std::vector<double> SimulateWave(Random& random, size_t cell_count) {
  constexpr size_t kWidth = 80;
  const auto speed = static_cast<float>(DrawUniform(random, 0.15, 0.25));
  const auto damping = static_cast<float>(DrawUniform(random, 0.98, 1));
  const double source_column = DrawUniform(random, 30, 34), radius = DrawUniform(random, 3, 5);
  std::vector<float> level(cell_count), velocity(cell_count), is_water(cell_count);
  for (size_t cell = 0; cell < cell_count; ++cell) {
    const auto [row, column] = std::div(static_cast<int>(cell), kWidth);
    is_water[cell] = std::hypot((column - 40) / 1.3, row - 31) < 26 + 3 * std::sin(column / 5.0) ? 1 : 0;
    level[cell] =
        is_water[cell] *
        static_cast<float>(std::exp(-std::pow(std::hypot(column - source_column, row - 28) / radius, 2)));
  }
  for (int step = 0; step < 120; ++step) {
    for (size_t cell = kWidth; cell + kWidth < cell_count; ++cell) {
      const float curvature =
          level[cell - 1] + level[cell + 1] + level[cell - kWidth] + level[cell + kWidth] - 4 * level[cell];
      velocity[cell] = is_water[cell] * damping * (velocity[cell] + speed * curvature);
    }
    for (size_t cell = 0; cell < cell_count; ++cell) level[cell] += velocity[cell];
  }
  std::vector<double> result(cell_count);
  for (size_t cell = 0; cell < cell_count; ++cell) result[cell] = is_water[cell] != 0 ? level[cell] : NAN;
  return result;
}

// One coordinate of the Lorenz system; members diverge after a few hundred steps.
std::vector<double> SimulateLorenz(Random& random, size_t step_count) {
  std::array<double, 3> state{DrawUniform(random, 0.9, 1.1), 1, 20};
  const double forcing = DrawUniform(random, 26, 30);
  std::vector<double> series(step_count);
  for (double& value : series) {
    for (int substep = 0; substep < 10; ++substep) {
      const auto [x, y, z] = state;
      state = {x + 0.02 * (y - x), y + 0.002 * (x * (forcing - z) - y), z + 0.002 * (x * y - 8 * z / 3)};
    }
    value = state[0];
  }
  return series;
}

auto RoundFlows(double factor, double divisor) {
  return [=](Random& random, size_t count) {
    std::vector<double> flows = SimulateSharedWeather(random, count);
    for (double& flow : flows) flow = std::round(flow * factor) / divisor;
    return flows;
  };
}

DataSet MakeReportDataSet(const Abi& abi) {
  return {Type::MakeVariableArray(Type::MakeScalar(CType::kChar, abi)), [](uint64_t unit_id) {
            Random random(unit_id);
            std::string text = fmt::format("Daily flow report of member {}\n", unit_id);
            int day = 0;
            for (const double flow : SimulateSharedWeather(random, 400)) {
              text += fmt::format("  day {:5}  outlet  flow {:9.2f} mm/d  {}\n", ++day, flow,
                                  flow > 3 ? "FLOODING" : "normal");
            }
            ByteWriter writer;
            writer.WriteFixed(static_cast<uint32_t>(text.size()));
            writer.WriteRaw(AsBytes(text));
            return writer.TakeBytes();
          }};
}

// 16 bytes: the unit id and an objective function.
DataSet MakeTinyDataSet(const Abi& abi) {
  struct Score {
    int64_t id;
    double error;
  };
  const MemoryTypePtr type = MemoryType::MakeRecord(
      sizeof(Score), {{"id", offsetof(Score, id), MemoryType::MakeScalar(CType::kInt64)},
                      {"error", offsetof(Score, error), MemoryType::MakeScalar(CType::kDouble)}});
  return MakeDataSet(type, abi, [](uint64_t unit_id, void* result) {
    Random random(unit_id);
    *static_cast<Score*>(result) = {static_cast<int64_t>(unit_id), SimulateSharedWeather(random, 30).back()};
  });
}

}  // namespace

std::vector<std::string> GetDefaultDataSets() {
  return {"kind=hydrograph32",
          "kind=hydrograph64",
          "kind=depth",
          "kind=mixed",
          "kind=hydrograph32,rainfall_sigma=0.3",
          "kind=random,size=20000",
          "hbv32",
          "hbv64",
          "hbv_own_weather",
          "hbv_decimal",
          "hbv_int16",
          "wave",
          "lorenz64",
          "report",
          "tiny"};
}

DataSet CreateDataSet(const std::string& name, const Abi& abi) {
  if (name == "hbv32") return MakeArrayDataSet<float>(CType::kFloat, 5000, abi, SimulateSharedWeather);
  if (name == "hbv64") return MakeArrayDataSet<double>(CType::kDouble, 2500, abi, SimulateSharedWeather);
  if (name == "hbv_own_weather") return MakeArrayDataSet<float>(CType::kFloat, 5000, abi, SimulateOwnWeather);
  if (name == "hbv_decimal")
    return MakeArrayDataSet<double>(CType::kDouble, 2500, abi, RoundFlows(1000, 1000));
  if (name == "hbv_int16") return MakeArrayDataSet<int16_t>(CType::kInt16, 10000, abi, RoundFlows(100, 1));
  if (name == "wave") return MakeArrayDataSet<float>(CType::kFloat, 5040, abi, SimulateWave);
  if (name == "lorenz64") return MakeArrayDataSet<double>(CType::kDouble, 2500, abi, SimulateLorenz);
  if (name == "report") return MakeReportDataSet(abi);
  if (name == "tiny") return MakeTinyDataSet(abi);
  if (std::smatch match; std::regex_match(name, match, std::regex("file=(.+),type=(.+),count=([0-9]+)"))) {
    return MakeFileDataSet(match[1], match[2], std::stoul(match[3]), abi);
  }
  return MakeWorkloadDataSet(name, abi);
}

}  // namespace metacomm
