// mc_run_ensemble: adapts the user's callbacks and memory to the packed values of ensemble/ensemble.h.
#include <algorithm>
#include <atomic>
#include <bit>
#include <cfenv>
#include <cstdio>
#include <cstring>

#include "bindings/api_error.h"
#include "bindings/mpi/ensemble_detection.h"
#include "bindings/record_api.h"
#include "datatype/precision.h"
#include "ensemble/ensemble.h"
#include "ensemble/observer/observer.h"
#include "ensemble/protocol/resource_values.h"
#include "mpi/datatype/byte_origin.h"
#include "mpi/runtime/runtime.h"
#include "store/stored_field.h"
#include "wire/job_description.h"

namespace metacomm {
namespace {

// Programs read their settings in main, before they call mc_run_ensemble.
[[gnu::constructor]] void StartObserverBeforeMain() {
  if (std::getenv("METACOMM_JOB_DIRECTORY") != nullptr && mpi::RefersToRunEnsemble())
    Observer::GetInstance().Start(Observer::Scope::kRank);
}

bool HasEnabledTraps() {
#ifdef __powerpc__
  // fegetexcept has an instruction that qemu-ppc 7.2 rejects.
  constexpr uint64_t kFpscrEnableBits = 0xf8;
  return (std::bit_cast<uint64_t>(__builtin_mffs()) & kFpscrEnableBits) != 0;
#else
  return fegetexcept() > 0;
#endif
}

// A program may trap floating-point exceptions, which the library's estimates raise. While this exists, they
// are trapped only in callbacks. The threads that the library starts inherit that.
class TrapSuspension {
 public:
  TrapSuspension() = default;
  TrapSuspension(const TrapSuspension&) = delete;
  ~TrapSuspension() { EnableTraps(); }

  template <typename Callback, typename... Arguments>
  int CallWithTraps(Callback callback, Arguments... arguments) const {
    EnableTraps();
    const int status = callback(arguments...);
    if (traps_ > 0) fedisableexcept(traps_);
    return status;
  }

 private:
  void EnableTraps() const {
    if (traps_ <= 0) return;
    std::feclearexcept(traps_);
    feenableexcept(traps_);
  }

  const int traps_ = HasEnabledTraps() ? fedisableexcept(FE_ALL_EXCEPT) : 0;
};

// What a callback leaves behind through mc_allocate and mc_set_failure_message, from any of its threads.
class CallbackState {
 public:
  void UseArena(const std::function<void(Arena&)>& use) {
    const std::lock_guard lock(mutex_);
    is_used_.store(true, std::memory_order_relaxed);
    use(arena_);
  }
  void SetMessage(const char* message) {
    const std::lock_guard lock(mutex_);
    is_used_.store(true, std::memory_order_relaxed);
    message_ = message;
  }
  // The callback's own message, or else `description`.
  std::string GetMessage(const std::string& description) {
    const std::lock_guard lock(mutex_);
    return message_.empty() ? description : message_;
  }
  void Clear() {
    if (!is_used_.load(std::memory_order_relaxed)) return;
    const std::lock_guard lock(mutex_);
    is_used_.store(false, std::memory_order_relaxed);
    arena_.Clear();
    message_.clear();
  }

 private:
  std::atomic<bool> is_used_ = false;
  std::mutex mutex_;
  Arena arena_;
  std::string message_;
};

CallbackState callback_state;
std::atomic<const void*> shared_input_pointer = nullptr;
void CheckHandledFields(const Type& result_type) {
  if (!HasStoredFields(result_type)) return;
  for (const Field& field : result_type.fields()) {
    if (GetStorePolicy(field) == StorePolicy::kMaster || HasMissingValue(*field.type)) continue;
    throw Error(ErrorCode::kInvalidArgument,
                "handle_result does not get the stored field " + field.name +
                    ", whose type has no NaN to show that; make it a floating-point or variable-length "
                    "array, or read the results after the run");
  }
}

// Set during handle_result.
thread_local std::optional<uint64_t> added_unit_count;

// What make_input has declared.
struct InputDeclaration {
  bool is_open = false;
  std::optional<UnitClass> unit_class;
  std::string error;
};
InputDeclaration input_declaration;

int DeclareResource(const char* name, const std::string& text) {
  return GuardApiCall([&] {
    const std::string function_name = std::string("mc_set_") + name;
    if (!input_declaration.is_open)
      throw Error(ErrorCode::kInvalidArgument, function_name + " must be called in make_input");
    std::optional<UnitClass>& unit_class = input_declaration.unit_class;
    try {
      SetResourceValue(unit_class ? *unit_class : unit_class.emplace(), name, text);
    } catch (const Error& error) {
      throw Error(error.code(), input_declaration.error = function_name + ": " + error.what());
    }
    return MC_SUCCESS;
  });
}

// One value in user memory, with its conversions.
class ValueBuffer {
 public:
  explicit ValueBuffer(const MemoryTypePtr& type)
      : size_(std::max(type->lower_bound() + type->extent(), type->true_lower_bound() + type->true_extent())),
        storage_(std::calloc(size_ + kAlignment, 1), &std::free),
        packer_(type, mpi::GetDeclaredAbi()),
        unpackers_(type, mpi::GetDeclaredAbi()),
        is_identity_(packer_.is_identity()),
        packed_size_(is_identity_ ? packed_type()->size() : 0) {
    if (!storage_) throw std::bad_alloc();
    data_ =
        reinterpret_cast<void*>((reinterpret_cast<uintptr_t>(storage_.get()) / kAlignment + 1) * kAlignment);
  }

  const TypePtr& packed_type() const { return packer_.type(); }
  void* Clear() { return std::memset(data_, 0, size_); }
  void Pack(Bytes& output) const {
    if (!is_identity_) return packer_.Pack(data_, 1, output);
    const auto* const bytes = static_cast<const uint8_t*>(data_);
    output.insert(output.end(), bytes, bytes + packed_size_);
  }
  // The value is valid until the next call.
  const void* Unpack(const TypePtr& source_type, ByteView packed) {
    if (is_identity_ && source_type->id() == packed_type_id_ && packed.size() == packed_size_) {
      std::copy_n(packed.data(), packed.size(), static_cast<uint8_t*>(data_));
      return data_;
    }
    arena_.Clear();
    unpackers_.GetUnpacker(source_type).Unpack(packed, data_, 1, arena_);
    return data_;
  }

 private:
  static constexpr size_t kAlignment = 64;

  size_t size_;
  std::unique_ptr<void, decltype(&std::free)> storage_;
  void* data_;
  Packer packer_;
  UnpackerCache unpackers_;
  bool is_identity_;
  // Copies, because after a short unit each read of the type is a cache miss.
  size_t packed_size_;  // Only if is_identity_.
  uint64_t packed_type_id_ = packed_type()->id();
  Arena arena_;
};

MemoryTypePtr GetValueType(MPI_Datatype handle, const char* member) {
  MemoryTypePtr type = MakeFieldType(handle, 1, member);
  if (type->lower_bound() < 0 || type->true_lower_bound() < 0) {
    throw Error(ErrorCode::kInvalidArgument, std::string(member) + " has a negative lower bound");
  }
  return type;
}

// Whether `error` says that this process cannot represent a value.
bool IsRefusal(const Error& error) {
  return error.code() == ErrorCode::kConversion || error.code() == ErrorCode::kInvalidArgument;
}

class EnsembleAdapter {
 public:
  explicit EnsembleAdapter(const mc_ensemble& ensemble)
      : ensemble_(ensemble),
        input_(ensemble.input_type == MPI_DATATYPE_NULL && ensemble.make_input == nullptr
                   ? MemoryType::MakeStruct({})
                   : GetValueType(ensemble.input_type, "input_type")),
        result_(GetValueType(ensemble.result_type, "result_type")) {
    CheckNotNull(ensemble.compute_result, "compute_result");
    if (ensemble.input_type != MPI_DATATYPE_NULL) CheckNotNull(ensemble.make_input, "make_input");
    if (ensemble.shared_input_type != MPI_DATATYPE_NULL || ensemble.make_shared_input != nullptr) {
      CheckNotNull(ensemble.make_shared_input, "make_shared_input");
      shared_input_.emplace(GetValueType(ensemble.shared_input_type, "shared_input_type"));
    }
  }

  EnsembleDefinition MakeDefinition() {
    EnsembleDefinition definition;
    definition.unit_count = ensemble_.unit_count;
    definition.input_type = input_.packed_type();
    definition.result_type = result_.packed_type();
    definition.make_input = std::bind_front(&EnsembleAdapter::MakeInput, this);
    definition.take_input_classes = [this] { return std::exchange(classes_, {}); };
    definition.compute_result = std::bind_front(&EnsembleAdapter::ComputeResult, this);
    definition.get_conversion_refusal_count = [this] { return refusal_count_.load(); };
    if (ensemble_.handle_result != nullptr) {
      CheckHandledFields(*definition.result_type);
      definition.handle_result = std::bind_front(&EnsembleAdapter::HandleResult, this);
      definition.handle_failure = [this](uint64_t unit_id, const std::string& message) {
        return ReportOutcome(unit_id, SetLastError(MC_ERR_UNIT_FAILED, message), nullptr);
      };
    }
    if (ensemble_.plan_next_round != nullptr) {
      definition.plan_next_round = std::bind_front(&EnsembleAdapter::PlanNextRound, this);
    }
    if (shared_input_) {
      definition.shared_input_type = shared_input_->packed_type();
      definition.make_shared_input = std::bind_front(&EnsembleAdapter::MakeSharedInput, this);
      definition.accept_shared_input = [this](const TypePtr& type, ByteView packed) {
        shared_input_pointer = shared_input_->Unpack(type, packed);
      };
    }
    const std::optional<std::string> origin = mpi::FindRequiredOrigin();
    for (const TypePtr& type :
         {definition.input_type, definition.shared_input_type, definition.result_type}) {
      if (origin && type && mpi::ContainsOpaqueBytes(*type))
        definition.describe_code = [text = *origin] { return Fingerprint{{kByteOriginComponent, text}}; };
    }
    return definition;
  }

 private:
  static void CheckMasterCallback(int status, const char* name, std::optional<uint64_t> unit_id = {}) {
    if (status != 0) ThrowCallbackError(status, name, unit_id);
  }

  [[noreturn]] static void ThrowCallbackError(int status, const char* name, std::optional<uint64_t> unit_id) {
    const std::string unit_text = unit_id ? " for unit " + std::to_string(*unit_id) : "";
    const std::string message = callback_state.GetMessage("");
    throw Error(ErrorCode::kSystem, std::string(name) + " returned " + std::to_string(status) + unit_text +
                                        (message.empty() ? "" : ": " + message));
  }

  void MakeSharedInput(Bytes& output) {
    CheckMasterCallback(
        traps_.CallWithTraps(ensemble_.make_shared_input, shared_input_->Clear(), ensemble_.context),
        "make_shared_input");
    shared_input_->Pack(output);
    callback_state.Clear();
  }

  void MakeInput(uint64_t unit_id, Bytes& output) {
    if (ensemble_.make_input == nullptr) return;
    input_declaration.is_open = true;
    const int status = traps_.CallWithTraps(ensemble_.make_input, unit_id, input_.Clear(), ensemble_.context);
    input_declaration.is_open = false;
    if (input_declaration.unit_class) {
      const InputDeclaration declaration = std::exchange(input_declaration, {});
      if (!declaration.error.empty())
        throw Error(ErrorCode::kSystem,
                    "make_input for unit " + std::to_string(unit_id) + ": " + declaration.error);
      classes_[*declaration.unit_class].Insert(unit_id);
    }
    CheckMasterCallback(status, "make_input", unit_id);
    input_.Pack(output);
    callback_state.Clear();
  }

  uint64_t HandleResult(uint64_t unit_id, const TypePtr& type, ByteView packed) {
    if (HasStoredFields(*type)) {
      TypePtr& restored_type = restored_types_[type->id()];
      if (!restored_type) restored_type = RestoreType(type);
      return HandleResult(unit_id, restored_type, RestoreResultWithMissingValues(*type, packed));
    }
    const void* result = nullptr;
    try {
      result = result_.Unpack(type, packed);
    } catch (const Error& error) {
      if (!IsRefusal(error)) throw;
      SetLastError(MC_ERR_CONVERSION, error.what());
      ++refusal_count_;
    }
    return ReportOutcome(unit_id, result != nullptr ? MC_SUCCESS : MC_ERR_CONVERSION, result);
  }

  // Returns the number of units that the program adds.
  uint64_t ReportOutcome(uint64_t unit_id, int status, const void* result) const {
    added_unit_count = 0;
    const int returned_status =
        traps_.CallWithTraps(ensemble_.handle_result, unit_id, status, result, ensemble_.context);
    const uint64_t count = *std::exchange(added_unit_count, std::nullopt);
    CheckMasterCallback(returned_status, "handle_result", unit_id);
    callback_state.Clear();
    return count;
  }

  uint64_t PlanNextRound(uint64_t unit_count) const {
    uint64_t round_size = 0;
    CheckMasterCallback(
        traps_.CallWithTraps(ensemble_.plan_next_round, unit_count, &round_size, ensemble_.context),
        "plan_next_round");
    callback_state.Clear();
    return round_size;
  }

  [[gnu::hot]] ExecutionOutcome ComputeResult(uint64_t unit_id, const TypePtr& type, ByteView packed,
                                              Bytes& output) {
    using Kind = ExecutionOutcome::Kind;
    ExecutionOutcome outcome;
    const void* input = nullptr;
    try {
      input = input_.Unpack(type, packed);
    } catch (const Error& error) {
      if (!IsRefusal(error)) throw;
      outcome = {Kind::kRefusal, std::string("input refused: ") + error.what()};
      return outcome;
    }
    errno = 0;
    if (const int status = traps_.CallWithTraps(ensemble_.compute_result, unit_id, input, result_.Clear(),
                                                ensemble_.context)) {
      const int error_number = errno;
      outcome = {Kind::kFailure,
                 callback_state.GetMessage("compute_result returned " + std::to_string(status))};
      for (const int space_error : {ENOSPC, EDQUOT}) {
        if (error_number == space_error ||
            outcome.message.find(std::strerror(space_error)) != std::string::npos)
          outcome.kind = Kind::kHostFault;
      }
    } else {
      try {
        const size_t initial_size = output.size();
        result_.Pack(output);
        if (is_result_annotated_)
          RoundToPrecision(*result_.packed_type(), std::span(output).subspan(initial_size));
      } catch (const Error& error) {
        outcome = {error.code() == ErrorCode::kConversion ? Kind::kRefusal : Kind::kFailure,
                   std::string("result refused: ") + error.what()};
      }
    }
    callback_state.Clear();
    return outcome;
  }

  const mc_ensemble ensemble_;
  const TrapSuspension traps_;
  ValueBuffer input_, result_;
  const bool is_result_annotated_ = result_.packed_type()->has_annotations();
  std::optional<ValueBuffer> shared_input_;
  std::atomic<uint64_t> refusal_count_ = 0;
  UnitClasses classes_;
  std::map<uint64_t, TypePtr> restored_types_;  // By the id of a logged type with stored fields.
};

}  // namespace

void UseCallbackArena(const std::function<void(Arena&)>& use) { callback_state.UseArena(use); }

}  // namespace metacomm

using namespace metacomm;

int mc_run_ensemble(const mc_ensemble* ensemble) {
  const int status = GuardApiCall([&] {
    CheckNotNull(ensemble, "ensemble");
    mpi::ForbidCommunication();
    Observer::GetInstance().Start(Observer::Scope::kRank);
    EnsembleAdapter adapter(*ensemble);
    // A second call would take the first one's results for its own.
    if (static std::atomic<bool> has_run = false; has_run.exchange(true)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "a program may call it only once; make the second ensemble a round of the first with "
                  "plan_next_round, or run it with another output directory");
    }
    try {
      const uint64_t failed_count = RunEnsemble(adapter.MakeDefinition());
      if (failed_count == 0) return MC_SUCCESS;
      return SetLastError(MC_ERR_UNIT_FAILED, std::to_string(failed_count) + " units failed");
    } catch (const Error& error) {
      // A callback, a cancellation or an I/O error. What was saved stays saved.
      if (error.code() != ErrorCode::kSystem && error.code() != ErrorCode::kDiskFull) throw;
      return SetLastError(MC_ERR_STOPPED, error.what());
    }
  });
  // A program that only exits with the status would otherwise hide the reason.
  if (status == MC_ERR_INVALID_ARGUMENT) std::fprintf(stderr, "mc_run_ensemble: %s\n", mc_get_last_error());
  return status;
}

int mc_add_units(uint64_t count) {
  return GuardApiCall([&] {
    if (!added_unit_count)
      throw Error(ErrorCode::kInvalidArgument, "mc_add_units must be called in handle_result, on its thread");
    if (count > kMaxUnitCount - *added_unit_count) {
      throw Error(ErrorCode::kInvalidArgument, "count " + std::to_string(count) + " exceeds the limit of " +
                                                   std::to_string(kMaxUnitCount) + " units");
    }
    *added_unit_count += count;
    return MC_SUCCESS;
  });
}

int mc_set_cores(int core_count) { return DeclareResource("cores", std::to_string(core_count)); }
int mc_set_memory(int64_t byte_count) { return DeclareResource("memory", std::to_string(byte_count) + "B"); }
int mc_set_gpus(int gpu_count) { return DeclareResource("gpus", std::to_string(gpu_count)); }
int mc_set_nodes(int node_count) { return DeclareResource("nodes", std::to_string(node_count)); }
int mc_set_priority(int priority) { return DeclareResource("priority", std::to_string(priority)); }

void* mc_allocate(size_t size) {
  void* memory = nullptr;
  GuardApiCall([&] {
    UseCallbackArena([&](Arena& arena) { memory = arena.Allocate(size); });
    return MC_SUCCESS;
  });
  return memory;
}

const void* mc_get_shared_input() { return shared_input_pointer; }

int mc_set_failure_message(const char* message) {
  return GuardApiCall([&] {
    CheckNotNull(message, "message");
    callback_state.SetMessage(message);
    return MC_ERR_UNIT_FAILED;
  });
}
