// The ensemble API with C++ types (C++17 or later). A struct lists its members with MC_FIELDS:
//
//   struct Result {
//     double peak;
//     std::vector<float> hydrograph;
//     MC_FIELDS(peak, hydrograph)
//   };
//   return mc::RunEnsemble(1000, [](uint64_t unit_id) { return 0.1 * unit_id; },
//                          [](double rainfall) { return Result{...}; });
//
// A member may be arithmetic, an enumeration, a std::complex, another such struct, a std::string, or a C
// array, std::array or std::vector of these. Integers are described by their width, so use the types of
// <cstdint> for values that cross ABIs. Structs must be default-constructible.
#ifndef METACOMM_HPP
#define METACOMM_HPP

#include <cstdio>
#include <functional>
#include <memory>
#include <optional>

#include "metacomm/layout.hpp"

#define MC_FIELDS(...)                             \
  static constexpr bool kMcListsAllMembers = true; \
  MC_DETAIL_FIELDS(__VA_ARGS__)
// For a struct with further members, which are not saved.
#define MC_SELECTED_FIELDS(...)                     \
  static constexpr bool kMcListsAllMembers = false; \
  MC_DETAIL_FIELDS(__VA_ARGS__)

#define MC_DETAIL_FIELDS(...)                                \
  static constexpr const char* kMcFieldNames = #__VA_ARGS__; \
  auto GetMcFields() { return std::tie(__VA_ARGS__); }       \
  auto GetMcFields() const { return std::tie(__VA_ARGS__); }

namespace mc {

// Annotates a field for export. Call it before `Record` is used, by itself or in another struct.
template <typename Record>
void SetFieldUnits(const char* field_name, const char* units) {
  detail::Check(mc_set_field_units(detail::GetDatatype<Record>(), field_name, units));
}

// Keeps a field of each result at its site: `store` is "site" or "temporary". Call it before `Record` is
// used.
template <typename Record>
void SetFieldStore(const char* field_name, const char* store) {
  detail::Check(mc_set_field_store(detail::GetDatatype<Record>(), field_name, store));
}

// Rounds a float or double field of each result to the nearest multiple of `step`. Call it before `Record` is
// used.
template <typename Record>
void SetFieldPrecision(const char* field_name, double step) {
  detail::Check(mc_set_field_precision(detail::GetDatatype<Record>(), field_name, step));
}

// In compute_result: the value that the master's make_shared_input returned.
template <typename SharedInput>
const SharedInput& GetSharedInput() {
  if (mc_get_shared_input() == nullptr) throw Error(MC_ERR_NOT_FOUND, "the ensemble has no shared input");
  static const SharedInput value = detail::LoadValue<SharedInput>(mc_get_shared_input());
  return value;
}

// In handle_result or handle_error: adds `count` units with the next ids.
inline void AddUnits(uint64_t count) { detail::Check(mc_add_units(count)); }

// In make_input: as mc_set_cores and so on. They throw Error.
inline void SetCores(int core_count) { detail::Check(mc_set_cores(core_count)); }
inline void SetMemory(int64_t byte_count) { detail::Check(mc_set_memory(byte_count)); }
inline void SetGpus(int gpu_count) { detail::Check(mc_set_gpus(gpu_count)); }
inline void SetNodes(int node_count) { detail::Check(mc_set_nodes(node_count)); }
inline void SetPriority(int priority) { detail::Check(mc_set_priority(priority)); }

// In compute_result: as mc_save_checkpoint. Throws Error.
template <typename State>
void SaveCheckpoint(const State& state) {
  if (mc_is_checkpoint_due() == 0) return;
  const detail::TemporaryArrays arrays;
  void* memory = detail::TemporaryArrays::Allocate(detail::Layout<State>::kSize);
  detail::StoreValue(state, memory);
  detail::Check(mc_save_checkpoint(memory, detail::GetDatatype<State>()));
}

// In compute_result: the unit's latest checkpoint, if it has one. Throws Error.
template <typename State>
std::optional<State> LoadCheckpoint() {
  const detail::TemporaryArrays arrays;
  void* memory = detail::TemporaryArrays::Allocate(detail::Layout<State>::kSize);
  const int status = mc_load_checkpoint(memory, detail::GetDatatype<State>());
  if (status == MC_ERR_NOT_FOUND) return std::nullopt;
  detail::Check(status);
  return detail::LoadValue<State>(memory);
}

// The members mean what those of mc_ensemble do. An exception from compute_result is a failed attempt, and
// one from another callback stops the run; its text is the failure message.
template <typename Input, typename Result, typename SharedInput = char>
struct Ensemble {
  uint64_t unit_count = 0;
  std::function<Input(uint64_t unit_id)> make_input;
  std::function<Result(const Input& input)> compute_result;
  // The rest is optional.
  std::function<void(uint64_t unit_id, const Result& result)> handle_result;
  // The code is MC_ERR_UNIT_FAILED or MC_ERR_CONVERSION.
  std::function<void(uint64_t unit_id, const Error& error)> handle_error;
  std::function<SharedInput()> make_shared_input;
  // Returns the number of units to add, or 0.
  std::function<uint64_t(uint64_t unit_count)> plan_next_round;

  // Returns what mc_run_ensemble does, which suits the program's exit status; or MC_ERR_CONVERSION if
  // handle_result has missed a saved result, and there is no handle_error.
  int Run() {
    mc_ensemble ensemble = {};
    ensemble.unit_count = unit_count;
    ensemble.input_type = detail::GetDatatype<Input>();
    ensemble.result_type = detail::GetDatatype<Result>();
    ensemble.context = this;
    ensemble.make_input = [](uint64_t unit_id, void* input, void* context) {
      return Call(context, [&](Ensemble& self) { detail::StoreValue(self.make_input(unit_id), input); });
    };
    ensemble.compute_result = [](uint64_t, const void* input, void* result, void* context) {
      return Call(context, [&](Ensemble& self) {
        detail::StoreValue(self.compute_result(detail::LoadValue<Input>(input)), result);
      });
    };
    if (handle_result || handle_error) {
      ensemble.handle_result = [](uint64_t unit_id, int status, const void* result, void* context) {
        return Call(context, [&](Ensemble& self) {
          if (status != MC_SUCCESS) {
            if (self.handle_error) {
              self.handle_error(unit_id, Error(status, mc_get_last_error()));
            } else if (status == MC_ERR_CONVERSION && GetUnhandledRefusal().empty()) {
              GetUnhandledRefusal() = "unit " + std::to_string(unit_id) + ": " + mc_get_last_error();
            }
          } else if (self.handle_result) {
            self.handle_result(unit_id, detail::LoadValue<Result>(result));
          }
        });
      };
    }
    if (make_shared_input) {
      ensemble.shared_input_type = detail::GetDatatype<SharedInput>();
      ensemble.make_shared_input = [](void* shared_input, void* context) {
        return Call(context,
                    [&](Ensemble& self) { detail::StoreValue(self.make_shared_input(), shared_input); });
      };
    }
    if (plan_next_round) {
      ensemble.plan_next_round = [](uint64_t count, uint64_t* added_count, void* context) {
        return Call(context, [&](Ensemble& self) { *added_count = self.plan_next_round(count); });
      };
    }
    const int status = mc_run_ensemble(&ensemble);
    if (status != MC_SUCCESS || GetUnhandledRefusal().empty()) return status;
    std::fprintf(stderr, "mc::Ensemble: every result is saved, but handle_result has not got all: %s\n",
                 GetUnhandledRefusal().c_str());
    return MC_ERR_CONVERSION;
  }

 private:
  // Not a member, so that the struct stays an aggregate. A process runs one ensemble.
  static std::string& GetUnhandledRefusal() {
    static std::string message;
    return message;
  }

  template <typename Body>
  static int Call(void* context, const Body& body) {
    try {
      body(*static_cast<Ensemble*>(context));
      return MC_SUCCESS;
    } catch (const std::exception& error) {
      return mc_set_failure_message(error.what());
    }
  }
};

// Ensemble::Run, with the input and result types deduced from the callbacks.
template <typename MakeInput, typename ComputeResult, typename HandleResult = std::nullptr_t>
int RunEnsemble(uint64_t unit_count, MakeInput make_input, ComputeResult compute_result,
                HandleResult handle_result = nullptr) {
  using Input = std::decay_t<std::invoke_result_t<MakeInput, uint64_t>>;
  Ensemble<Input, std::decay_t<std::invoke_result_t<ComputeResult, const Input&>>> ensemble;
  ensemble.unit_count = unit_count;
  ensemble.make_input = std::move(make_input);
  ensemble.compute_result = std::move(compute_result);
  ensemble.handle_result = std::move(handle_result);
  return ensemble.Run();
}

// Reads the saved results of an output directory. Every method throws Error.
class Results {
 public:
  explicit Results(const std::string& output_directory) {
    mc_results* results = nullptr;
    detail::Check(mc_open_results(output_directory.c_str(), &results));
    results_.reset(results);
  }

  mc_unit_counts GetUnitCounts() const {
    mc_unit_counts counts;
    detail::Check(mc_get_unit_counts(results_.get(), &counts));
    return counts;
  }

  template <typename Result>
  Result ReadResult(uint64_t unit_id) {
    return Read<Result>(unit_id, "", {detail::GetDatatype<Result>()});
  }

  template <typename Value>
  Value ReadField(uint64_t unit_id, const std::string& field_path) {
    return Read<Value>(unit_id, field_path.c_str(), detail::Layout<Value>::Describe());
  }

 private:
  template <typename Value>
  Value Read(uint64_t unit_id, const char* path, const detail::FieldType& type) {
    std::vector<std::max_align_t> buffer(detail::Layout<Value>::kSize / sizeof(std::max_align_t) + 1);
    detail::Check(mc_read_field(results_.get(), unit_id, path, type.element, type.count, buffer.data()));
    return detail::LoadValue<Value>(buffer.data());
  }

  std::unique_ptr<mc_results, void (*)(mc_results*)> results_{nullptr, &mc_close_results};
};

}  // namespace mc

#endif  // METACOMM_HPP
