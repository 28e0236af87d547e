// The ensemble runtime in terms of packed values. The C API and table runs are adapters over it.
#pragma once

#include <functional>
#include <string>

#include "datatype/type.h"
#include "ensemble/context/file_decoder.h"
#include "ensemble/context/variable_scan.h"
#include "ensemble/identity/fingerprint.h"
#include "ensemble/observer/observed_files.h"
#include "ensemble/protocol/unit_class.h"
#include "result_log/state/steering.h"

namespace metacomm {

struct BlobId;
class BlobReader;
struct BlobReference;
struct LogState;
class MasterStore;
class UnitSource;
struct UnitSourceMaster;

constexpr uint64_t kMaxUnitCount = uint64_t{1} << 40;

// How one execution of a unit ended.
struct ExecutionOutcome {
  enum class Kind : uint8_t {
    kSuccess,
    kFailure,  // Counts toward max_attempts.
    kRefusal,  // This site cannot hold the input or result; the unit moves to another site.
    // Not the unit's fault, and not charged: a full disk, a quota or a missing executable on this host.
    kHostFault,
    // A signal from outside ended or reached the execution. It counts like the killing of a worker.
    kInterruption,
    kUnstarted,    // Another process must run the unit, which counts toward nothing.
    kPreemption,   // Another of its nodes is lost. It counts like the end of an allocation.
    kOutOfMemory,  // It needs more than peak_memory_size, and is repeated with more.
  };
  Kind kind = Kind::kSuccess;
  std::string message;  // The first line groups failures; later lines may have details, up to 16 KiB in all.
  TypePtr result_type;  // Of a success, if the ensemble declares none.
  // Set if compute_result has taken the observer's report itself, and has handled outside signals.
  std::optional<AttemptReport> observation;
  uint64_t peak_memory_size = 0;  // If not zero, it replaces that of the worker process.
};

// A file that workers read in chunks, because it is too large to be part of the shared input.
struct SharedFile {
  uint64_t size = 0;
  bool is_prefetched = true;              // Each site fetches it before its first unit, and keeps it.
  std::function<std::string()> get_path;  // Called on another thread. May throw.
};
class SharedFileReader {
 public:
  virtual ~SharedFileReader() = default;

  // Passes a SharedFile from `offset` on to `consume`, in blocks. Waits while the master is out of reach, and
  // throws kSystem if the master cannot read the file.
  virtual void ReadFile(const std::string& digest, uint64_t size, uint64_t offset,
                        const std::function<void(ByteView)>& consume) = 0;
  // A hint with the distinct digests and the sizes of the next reads, in their order.
  virtual void ExpectFiles(std::vector<std::pair<std::string, uint64_t>> files) = 0;
};

// The members of an EnsembleDefinition that change when rows are appended to its table.
struct ExtendedTable {
  uint64_t unit_count = 0;
  std::string attributes;
  uint64_t input_version = 0;
  std::map<std::string, SharedFile> shared_files;  // Sites fetch the new ones on demand.
};

// What a master does with the outcomes of a stored job that differs from its own.
struct ResumePlan {
  RetryRequest retry;           // It is applied once, if it selects a unit.
  bool forgets_inputs = false;  // A new revision keeps the outcomes of units whose inputs have changed.
};

struct EnsembleStage {
  std::string name;
  std::function<void(VariableScan&)> scan_code;
  // Scans the contents of one of its staged ObservedFiles, unless it is large.
  std::function<void(const std::string& path, VariableScan&)> scan_staged_file;
  // Whether a job with these attributes has another definition of the stage, whose results no longer count.
  std::function<bool(const std::string& stored_attributes)> has_other_definition;
  uint64_t row_count = 0;
  std::string row_file_directory;  // The hash of each row covers the files that its cells name there.
};

struct StageRow {
  uint32_t stage_index = 0;
  uint64_t row_index = 0;
};

// A callback that throws stops the master resumably, or ends the worker.
struct EnsembleDefinition {
  uint64_t unit_count = 0;
  // The types in which this process packs inputs, shared input and results. The shared type may be null.
  // Without a result type, each result has its own.
  TypePtr input_type, shared_input_type, result_type;
  // The first saved result decides the result type, and others fail if they differ.
  bool selects_result_type = false;
  ResultFileDecoder decode_file;  // Optional; for the comparison of contexts.

  // The fingerprint has the process's arguments, executable, script and libraries and the shared input,
  // unless this is set.
  bool has_custom_fingerprint = false;
  std::string shared_input_digest;  // Optional. Stands for a shared input whose bytes vary.
  // Optional; it adds components. A worker calls it after accept_shared_input. Names that start with
  // kModulePrefix must have the same value in every process, and other names in the workers of one site.
  std::function<Fingerprint()> describe_code;
  // Optional; for the master. Returns the digest that an ObservedFile of the kind kStaged must have at a
  // site.
  std::function<std::optional<uint64_t>(const std::string& name, bool is_origin_site)> find_staged_digest;
  std::set<std::string>
      staged_code;  // For the master: the names of those files that may be programs or libraries.
  // Optional; for the master. Passes the code of units to the scan, in place of that of this process.
  std::function<void(VariableScan&)> scan_code;
  // An unobserved client may rewrite data files before it adds units, and compares them when it is repeated.
  bool allows_file_changes_between_rounds = false;

  // Master.
  // Stored with the job. `compare_attributes` returns the differences that a new revision may have, and
  // throws kInvalidArgument for others. Without it, a resume needs equal attributes and the same unit_count.
  std::string attributes;
  std::function<std::vector<std::string>(const std::string& stored_attributes)> compare_attributes;
  // Optional. Returns further differences, which count only if an earlier release has saved results without
  // observing their files.
  std::function<std::vector<std::string>(const std::string& stored_attributes)> compare_unobserved_inputs;
  // Optional. Precedes the replacement of a stored job. Throws kInvalidArgument to refuse the run.
  std::function<ResumePlan(const LogState& state)> plan_resume;
  // Returns what `path` would be for unit 0, if it is made from parameters of `unit_id`. Called on the
  // progress thread.
  std::function<std::vector<std::string>(uint64_t unit_id, const std::string& path)> list_first_unit_paths;
  std::function<void()>
      handle_job_commit;  // Optional. Called on the progress thread once the job is durable.
  std::function<void(Bytes& output)> make_shared_input;  // Optional. Appends the packed value.
  std::map<std::string, SharedFile> shared_files;        // By the digest of their contents, in hexadecimal.
  std::function<void(uint64_t unit_id, Bytes& output)> make_input;  // Appends the packed input.
  // Optional. Returns the classes of the units [begin, end), before they are opened.
  std::function<UnitClasses(uint64_t begin, uint64_t end)> list_classes;
  // Optional. Returns the classes that calls of make_input have declared since the previous call.
  std::function<UnitClasses()> take_input_classes;
  // Optional. Appends the numbers from which a unit's duration is predicted, in place of those of its input.
  std::function<void(uint64_t unit_id, std::vector<float>& features)> list_features;
  // Whether a revision that has other inputs discards their outcomes. With rounds, it always does.
  bool recomputes_changed_inputs = false;
  // Optional, both or neither, and not with rounds. Masters with the same nonzero `input_version` make the
  // same input for a unit, unless one of them withholds it: make_input then appends a substitute, for which
  // get_withholding_reason is not empty. The master sends it to no site, and fails the unit with that reason.
  uint64_t input_version = 0;
  std::function<std::string(ByteView input)> get_withholding_reason;
  // Optional. Returns `input` without the parts that may differ between two masters of one revision.
  std::function<Bytes(ByteView input)> select_hashed_input;
  // Optional, both or neither. Called once per unit, after its outcome is durable, in the order of the log.
  // They return the number of units to add.
  std::function<uint64_t(uint64_t unit_id, const TypePtr& type, ByteView result)> handle_result;
  std::function<uint64_t(uint64_t unit_id, const std::string& message)> handle_failure;
  // Optional. Called when every unit has been handled; returns the number of units of the next round, or 0.
  std::function<uint64_t(uint64_t unit_count)> plan_next_round;
  // Optional. Called when rows have been appended to the stored table. Afterwards make_input serves them too.
  // Throws if anything else has changed.
  std::function<ExtendedTable()> load_extended_table;
  // Optional. The job begins without units, and this adds them. make_input must give the inputs that it has
  // stored.
  std::function<std::unique_ptr<UnitSource>(UnitSourceMaster master)> make_unit_source;
  // Only for a study, in which an accepted change discards the outcomes of the stages that it concerns. The
  // function returns those of `units` that are members of these stages. Their additions are committed.
  std::vector<EnsembleStage> stages;
  std::function<RangeSet(const RangeSet& units, const std::set<uint32_t>& stage_indices, uint64_t log_size)>
      select_stage_units;
  std::function<uint64_t()> get_conversion_refusal_count;  // Optional; for the summary. Must be thread-safe.
  // Optional. Called on the progress thread, before make_unit_source; the store lasts as long as that thread.
  // The program must then release its `temporary` fields itself. Otherwise that follows their commit.
  std::function<void(MasterStore& store)> accept_store;

  // Worker.
  // Optional. Called first. The reader is for the thread of compute_result, and lasts until the process
  // exits.
  std::function<void(BlobReader& reader)> accept_blob_reader;
  // Optional. Called first, with a BlobWriter by which compute_result may store fields before it returns.
  std::function<void(std::function<BlobReference(BlobId, const std::string&, const SharedBytes&)>)>
      accept_blob_writer;
  std::function<void(SharedFileReader& reader)> accept_shared_file_reader;  // Optional. Called first.
  // Optional. Called before the first unit. If it throws kConversion, this site refuses every unit.
  std::function<void(const TypePtr& type, ByteView shared_input)> accept_shared_input;
  // Optional. Multiplies the floating-point numbers of a packed input whose type does not show them.
  std::function<void(const Type& type, Bytes& input, double factor)> scale_input;
  // Only for a study. Returns the row that a packed input belongs to, or nullopt for a fold.
  std::function<std::optional<StageRow>(ByteView input)> find_stage_row;
  // Optional. What sets the units' threads in place of OMP_NUM_THREADS. Another value is another context.
  std::string thread_setting;
  bool isolates_units = false;  // Each execution is a process of its own, so a worker has no state.
  // The user's code arrives with the units, and those of a later call may read what earlier ones have
  // written.
  bool runs_python_calls = false;
  // Appends the packed result to `output`. `type` is the master's input type.
  std::function<ExecutionOutcome(uint64_t unit_id, const TypePtr& type, ByteView input, Bytes& output)>
      compute_result;
};

// On the master, returns the number of failed units when the ensemble has ended, or throws.
// On a worker, exits the process.
uint64_t RunEnsemble(const EnsembleDefinition& ensemble);

}  // namespace metacomm
