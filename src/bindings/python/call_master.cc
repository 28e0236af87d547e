// The master of a Python run.
#include "bindings/api_error.h"
#include "bindings/python/call_comparison.h"
#include "bindings/python/call_features.h"
#include "bindings/python/call_protocol.h"
#include "bindings/python/call_resources.h"
#include "bindings/python/call_server.h"
#include "ensemble/ensemble.h"

namespace metacomm::python {
namespace {

// A function brings the variables that the script has set, but another function may inherit the same ones.
void ScanFunction(ByteView function, const std::map<std::string, std::string>& code_digests,
                  VariableScan& scan) {
  constexpr std::string_view kPrefix = "environment variable ";
  VariableScan function_scan = scan;
  for (const auto& [name, digest] : code_digests) {
    if (name.starts_with(kPrefix)) function_scan.IgnoreName(name.substr(kPrefix.size()));
  }
  function_scan.ScanCode(AsText(function));
  for (const std::string& name : function_scan.found_names()) scan.ScanCode(name);
}

class CallMaster {
 public:
  explicit CallMaster(Duration idle_timeout) : idle_timeout_(idle_timeout) {}

  EnsembleDefinition MakeDefinition() {
    EnsembleDefinition ensemble;
    ensemble.attributes = kJobAttributes;
    // The master of a launched job runs none of the user's code.
    ensemble.has_custom_fingerprint = idle_timeout_ > 0s;
    ensemble.shared_input_digest = ComputeDigest(first_call_.shared_inputs);
    ensemble.describe_code = [this] {
      Fingerprint fingerprint = {{"Python options", first_call_.definition.options}};
      std::vector<std::string> names;
      for (const auto& [name, digest] : first_call_.code_digests)
        fingerprint["Python " + names.emplace_back(name)] = digest;
      // Fingerprints are compared only in the components that both have.
      fingerprint["Python dependencies"] = ComputeDigest(Serialize(names));
      fingerprint["Python files"] = ComputeDigest(Serialize(first_call_.file_digests));
      return fingerprint;
    };
    ensemble.scan_code = [this](VariableScan& scan) {
      ScanFunction(function_, first_call_.code_digests, scan);
      ScanLoggedDefinitions(false, scan);
    };
    ensemble.shared_input_type =
        Type::MakeRecord({{"definition", MakeBlobType()}, {"values", ParseType(first_call_.shared_type)}});
    ensemble.make_shared_input = [this](Bytes& output) {
      CallDefinition definition = first_call_.definition;
      definition.function = function_;
      AppendBlob(Serialize(definition), output);
      const ByteView values = first_call_.shared_inputs;
      output.insert(output.end(), values.begin(), values.end());
    };
    if (first_call_.is_table) {
      DefineTable(ensemble);
    } else {
      DefinePool(ensemble);
    }
    return ensemble;
  }

 private:
  SharedBytes LoadFunction() const {
    if (auto function = ReadFunction(context_.output_directory, first_call_)) return *function;
    throw Error(ErrorCode::kInvalidArgument,
                GetCallDirectory(context_.output_directory) + "/" + first_call_.function_record.file_name +
                    " is missing or damaged; repeat the script that began the run");
  }

  void ScanDefinition(const LoggedDefinition& logged, VariableScan& scan) const {
    const CallDefinition definition =
        PoolInput{logged.changed_definition}.GetDefinition(first_call_.definition);
    ScanFunction(definition.function, logged.code_digests, scan);
  }

  void ScanLoggedDefinitions(bool includes_own, VariableScan& scan) {
    store_.ForEachDefinition(includes_own,
                             [&](const LoggedDefinition& logged) { ScanDefinition(logged, scan); });
  }

  void DefineTable(EnsembleDefinition& ensemble) {
    ensemble.unit_count = first_call_.row_count;
    ensemble.input_type = rows_.emplace(first_call_).type();
    ensemble.make_input = std::bind_front(&CallRows::AppendRow, &*rows_);
    ensemble.list_classes = std::bind_front(ReadRowClasses, context_.output_directory);
    ensemble.selects_result_type = true;
    ensemble.load_extended_table = [this] {
      StoredCall call = ReadFirstCall(context_.output_directory);
      if (ComputeCallDigest(call) != ComputeCallDigest(first_call_) ||
          !CompareInputs(first_call_, call).empty())
        throw Error(ErrorCode::kSystem,
                    "the stored call was replaced by another one while rows were appended");
      first_call_ = std::move(call);
      *rows_ = CallRows(first_call_);
      return ExtendedTable{first_call_.row_count, kJobAttributes};
    };
    // More rows need no revision.
    ensemble.compare_attributes = [](const std::string& stored_attributes) {
      if (stored_attributes == kJobAttributes) return std::vector<std::string>();
      throw Error(ErrorCode::kInvalidArgument, "the output directory belongs to another kind of job");
    };
  }

  void DefinePool(EnsembleDefinition& ensemble) {
    ensemble.input_type = MakeBlobType();
    ensemble.allows_file_changes_between_rounds = true;
    ensemble.take_input_classes = std::bind_front(&CallStore::TakeClasses, &store_);
    ensemble.make_input = std::bind_front(&CallStore::MakeInput, &store_);
    // The inputs of an earlier release's run lack PoolInput::end_unit, and must keep their hashes.
    if (first_call_.function_record.needs_translation) {
      ensemble.select_hashed_input = [](ByteView packed) {
        const PoolInput input = ParsePoolInput(packed);
        Bytes output;
        AppendPoolInput(input.definition, input.row, output);
        return output;
      };
    }
    ensemble.list_features = [this](uint64_t unit_id, Features& features) {
      Bytes input;
      store_.MakeInput(unit_id, input);
      AppendCallFeatures(first_call_.definition, input, features);
    };
    ensemble.runs_python_calls = true;
    ensemble.make_unit_source = [this](UnitSourceMaster master) {
      auto check_definition = [this, check_new_code = master.check_new_code](const LoggedDefinition& logged) {
        check_new_code([&](VariableScan& scan) { ScanDefinition(logged, scan); },
                       std::bind_front(&CallMaster::ScanLoggedDefinitions, this, true));
      };
      return std::make_unique<CallServer>(std::move(master), store_, ComputeCallDigest(first_call_),
                                          idle_timeout_, std::move(check_definition));
    };
  }

  const ProcessContext context_ = LoadProcessContext();
  const Duration idle_timeout_;
  StoredCall first_call_ = ReadFirstCall(context_.output_directory);
  const SharedBytes function_ = LoadFunction();
  std::optional<CallRows> rows_;
  CallStore store_{context_, first_call_};
};

}  // namespace

// Serves calls until the Pool is closed, or no call has come for `idle_seconds` if that is not 0.
extern "C" int mc_python_run_master(double idle_seconds) {
  return GuardApiCall([&] {
    CallMaster master(FromSeconds(idle_seconds));
    return RunEnsemble(master.MakeDefinition()) == 0 ? MC_SUCCESS : MC_ERR_UNIT_FAILED;
  });
}

}  // namespace metacomm::python
