// A worker of a Python run: converts inputs to the native format, and results to the declared ABI.
#include <algorithm>
#include <deque>

#include "base/checksum.h"
#include "bindings/api_error.h"
#include "bindings/python/call_protocol.h"
#include "bindings/python/python_api.h"
#include "bindings/python/schema.h"
#include "datatype/precision.h"
#include "ensemble/checkpoint/checkpoint_session.h"
#include "ensemble/context/value_sample.h"
#include "ensemble/ensemble.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "ensemble/worker/resources/unit_resources.h"
#include "mpi/datatype/datatype.h"
#include "wire/process_record.h"

namespace metacomm::python {
namespace {

using namespace std::string_literals;

// Precedes the first unit of each call. `header` is JSON. The buffers stay valid until the next time.
using PrepareFunction = void (*)(const char* header, const mc_array* function, const mc_array* shared_inputs);
// Must call mc_python_set_result, mc_python_set_failure or mc_python_replace_process.
using ComputeFunction = void (*)(const void* input, size_t size);
// Precedes the end of a process that another one must replace.
using ReplaceFunction = void (*)();

// Precedes a unit for which the library has set or removed the variable. `value` is null in the latter case.
using VariableFunction = void (*)(const char* name, const char* value);

constexpr Duration kProcessStartTime = 500ms;

class CallWorker {
 public:
  CallWorker(PrepareFunction prepare, ComputeFunction compute, ReplaceFunction replace,
             VariableFunction set_variable)
      : prepare_(prepare), compute_(compute), replace_(replace), set_variable_(set_variable) {}

  EnsembleDefinition MakeDefinition() {
    EnsembleDefinition ensemble;
    ensemble.accept_shared_input = std::bind_front(&CallWorker::AcceptSharedInput, this);
    ensemble.compute_result = std::bind_front(&CallWorker::ComputeResult, this);
    ensemble.scale_input = std::bind_front(&CallWorker::ScaleInput, this);
    ensemble.runs_python_calls = true;
    ensemble.thread_setting = GetEnvironmentVariable("METACOMM_THREAD_SETTING");  // See _job.py.
    return ensemble;
  }

  size_t RegisterResultType(const Json& options) {
    try {
      result_converters_.emplace_back(ParseResultType(options), mpi::GetDeclaredAbi());
    } catch (const NestedStoreError& error) {
      refusal_ = error.what();
      throw;
    }
    return result_converters_.size() - 1;
  }

  void SetResult(size_t type_index, ByteView value) {
    AbiConverter& converter = result_converters_.at(type_index);
    const ByteView converted = converter.Convert(value);
    output_->assign(converted.begin(), converted.end());
    RoundToPrecision(*converter.type(), *output_);
    outcome_ = ExecutionOutcome{.result_type = converter.type()};
  }

  void SetOutcome(ExecutionOutcome outcome) { outcome_ = std::move(outcome); }

  // The unit returns to its dispatcher, and this rank is started again.
  ExecutionOutcome RequestNewProcess() const {
    replace_();
    ProcessRecord::Attach().SetExitReason(ExitReason::kRestart);
    return {ExecutionOutcome::Kind::kUnstarted};
  }

 private:
  void AcceptSharedInput(const TypePtr& type, ByteView packed) {
    first_definition_ = Deserialize<CallDefinition>(SharedBytes::Copy(TakeBlob(packed)));
    AbiConverter converter(type->fields().at(1).type, GetNativeAbi());
    shared_inputs_ = SharedBytes::Copy(converter.Convert(packed));
    input_converter_.reset();
  }

  void PrepareCall(ByteView changed_definition, bool is_table) {
    changed_definition_ = SharedBytes::Copy(changed_definition);
    CallDefinition definition = PoolInput{changed_definition_}.GetDefinition(first_definition_);
    if (definition.function.empty()) definition.function = first_definition_.function;
    Observer::GetInstance().SetFunction(ComputeChecksum(definition.function));
    input_converter_.emplace(ParseType(definition.input_type), GetNativeAbi());
    const Json header = {{"options", Json::parse(definition.options)}, {"is_table", is_table}};
    const mc_array function = MakeArray(definition.function), shared_inputs = MakeArray(shared_inputs_);
    prepare_(header.dump().c_str(), &function, &shared_inputs);
  }

  void ScaleInput(const Type& type, Bytes& packed, double factor) const {
    if (type.kind() == Type::Kind::kRecord) return ScaleFloats(type, packed, factor);
    const PoolInput input = ParsePoolInput(packed);
    const TypePtr row_type = ParseType(input.GetDefinition(first_definition_).input_type);
    ScaleFloats(
        *row_type,
        std::span(packed).subspan(static_cast<size_t>(input.row.data() - packed.data()), input.row.size()),
        factor);
  }

  // Whether this process may run the unit: the script may change files, and clear caches, between two calls.
  bool ContinueWithCall(const PoolInput& input) {
    Observer& observer = Observer::GetInstance();
    const bool is_first_unit = known_unit_count_ == 0, is_later_call = input.end_unit > known_unit_count_;
    known_unit_count_ = std::max(known_unit_count_, input.end_unit);
    if (is_first_unit) {
      clearing_id_ = input.clearing_id;
      observer.RecordSeenFiles();
      return true;
    }
    if (input.clearing_id != clearing_id_) return false;
    if (!is_later_call) return true;
    // A new process has no files to check, and has to repeat at most the work of this one.
    if (!observer.is_active() || check_time_ > work_time_ + kProcessStartTime) return false;
    const TimePoint start_time = GetMonotonicTime();
    const bool has_changed_file = observer.HasChangedSeenFile();
    check_time_ += GetMonotonicTime() - start_time;
    return !has_changed_file;
  }

  ExecutionOutcome ComputeResult(uint64_t /*unit_id*/, const TypePtr& type, ByteView packed, Bytes& output) {
    const bool is_table = type->kind() == Type::Kind::kRecord;
    const PoolInput input = is_table ? PoolInput{.row = {nullptr, packed}} : ParsePoolInput(packed);
    if (!is_table && !ContinueWithCall(input)) return RequestNewProcess();
    // The script of a Pool may rebuild its model between two calls.
    Observer::GetInstance().SetCodeRound(is_table ? 0 : input.end_unit);
    if (!input_converter_ || !std::ranges::equal(input.definition.view(), changed_definition_.view()))
      PrepareCall(input.definition, is_table);
    const ByteView row = input_converter_->Convert(input.row);
    for (const std::string& name : UnitResources::Find()->TakeChangedNames())
      set_variable_(name.c_str(), std::getenv(name.c_str()));
    output_ = &output;
    outcome_.reset();
    const TimePoint start_time = is_table ? TimePoint() : GetMonotonicTime();
    compute_(row.data(), row.size());
    if (!is_table) work_time_ += GetMonotonicTime() - start_time;
    if (!refusal_.empty()) {
      outcome_ = {ExecutionOutcome::Kind::kInterruption};
      outcome_->observation = Observer::GetInstance().TakeReport();
      outcome_->observation->conflict = std::exchange(refusal_, {});
    }
    if (outcome_) return std::move(*outcome_);
    return {ExecutionOutcome::Kind::kFailure, "the Python worker could not report the outcome"};
  }

  const PrepareFunction prepare_;
  const ComputeFunction compute_;
  const ReplaceFunction replace_;
  const VariableFunction set_variable_;
  CallDefinition first_definition_;
  SharedBytes shared_inputs_;
  SharedBytes changed_definition_;
  std::optional<AbiConverter> input_converter_;  // Unset until a call is prepared.
  std::deque<AbiConverter> result_converters_;
  uint64_t known_unit_count_ = 0, clearing_id_ = 0;  // As in the latest PoolInput.
  Duration work_time_{}, check_time_{};              // Of a Pool's units, and of the checks of their files.
  Bytes* output_ = nullptr;
  std::optional<ExecutionOutcome> outcome_;
  std::string refusal_;  // It ends the run.
};

CallWorker* running_worker = nullptr;

}  // namespace

extern "C" {

// Exits the process at the end of the ensemble. Unless `runs_script`, its arguments are metacomm's own.
int mc_python_run_worker(PrepareFunction prepare, ComputeFunction compute, ReplaceFunction replace,
                         VariableFunction set_variable, int runs_script) {
  return GuardApiCall([&] {
    running_worker = new CallWorker(prepare, compute, replace, set_variable);
    EnsembleDefinition ensemble = running_worker->MakeDefinition();
    // Those do not affect results, so they keep the value that the logs of earlier releases have.
    if (runs_script == 0)
      ensemble.describe_code = [] { return Fingerprint{{kArgumentsComponent, "-m\0metacomm._rank\0"s}}; };
    RunEnsemble(ensemble);
    return MC_SUCCESS;
  });
}

int mc_python_register_result_type(const char* options, size_t* type_index) {
  return GuardApiCall([&] {
    *type_index = running_worker->RegisterResultType(Json::parse(options));
    return MC_SUCCESS;
  });
}

int mc_python_set_result(size_t type_index, const uint8_t* value, size_t size) {
  return GuardApiCall([&] {
    running_worker->SetResult(type_index, {value, size});
    return MC_SUCCESS;
  });
}

int mc_python_set_failure(const char* message, int is_host_fault) {
  return GuardApiCall([&] {
    using Kind = ExecutionOutcome::Kind;
    running_worker->SetOutcome({is_host_fault != 0 ? Kind::kHostFault : Kind::kFailure, message});
    return MC_SUCCESS;
  });
}

int mc_python_replace_process() {
  return GuardApiCall([&] {
    running_worker->SetOutcome(running_worker->RequestNewProcess());
    return MC_SUCCESS;
  });
}

// These two are for python/metacomm/_template.py, whose children inherit the record.
void mc_python_attach_record() { ProcessRecord::Attach().SetMode(ProcessMode::kEnsemble); }
int mc_python_begin_successor() { return ProcessRecord::Attach().BeginSuccessor() ? 1 : 0; }

void mc_python_chain_signal_handlers() {
  if (IsChainedSignal(SIGTERM)) RestoreDrainHandler();
}

int mc_python_begin_module_search() { return Observer::GetInstance().BeginModuleSearch() ? 1 : 0; }
void mc_python_end_module_search() { Observer::GetInstance().EndModuleSearch(); }

// Call it if mc_is_checkpoint_due.
int mc_python_save_checkpoint(const uint8_t* contents, size_t size) {
  return GuardApiCall([&] {
    if (CheckpointSession* session = CheckpointSession::Find())
      session->SaveCheckpoint(SharedBytes::Copy({contents, size}));
    return MC_SUCCESS;
  });
}

// Calls `accept` if the unit has a checkpoint.
int mc_python_load_checkpoint(ComputeFunction accept) {
  return GuardApiCall([&] {
    if (CheckpointSession* session = CheckpointSession::Find())
      session->LoadCheckpoint([&](const SharedBytes& contents) { accept(contents.data(), contents.size()); });
    return MC_SUCCESS;
  });
}
}

}  // namespace metacomm::python
