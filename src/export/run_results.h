#pragma once

#include <map>
#include <mutex>

#include "base/system/file_descriptor.h"
#include "bindings/python/stored_call.h"
#include "export/result_layout.h"
#include "export/stored_field_selection.h"
#include "result_log/reader/result_reader.h"
#include "table/input/table_job.h"

namespace metacomm {

// Prints a warning if `state` has outcomes that a queued `metacomm retry` will discard.
void WarnOfPendingRetry(const std::string& output_directory, const LogState& state);

// Throws kInvalidArgument if the directory has no ensemble.
std::unique_ptr<ResultReader> OpenResultReader(const std::string& output_directory, UnitScope scope);

// The values are those of a NetCDF export. Only a study has the last three.
enum class UnitStatus : int8_t { kSaved, kFailed, kSkipped, kBlocked, kProvisional };
constexpr std::array<std::string_view, 5> kUnitStatusNames = {"saved", "failed", "skipped", "blocked",
                                                              "provisional"};

// One stage of a study as a table run, whose unit ids are the stage's rows.
struct StageView {
  std::string name;
  TableJob job;
  ResultReader reader;
  RangeSet skipped_units, blocked_units;
  RangeSet provisional_units;  // Among the saved and the skipped ones.
  RangeSet incomplete_units;   // Likewise. They derive from a group that has left out failed or blocked rows.
};

// A snapshot of an output directory: the log, the table of a table run, and the names of the sites.
// The const methods are thread-safe.
class RunResults {
 public:
  // Both throw kInvalidArgument if the directory has no ensemble. A study needs a `stage`, except with kAll,
  // which gives the units of its log.
  explicit RunResults(const std::string& output_directory, UnitScope scope = UnitScope::kBelowLimit)
      : RunResults(output_directory, nullptr, scope) {}
  RunResults(const std::string& output_directory, std::shared_ptr<const StageView> stage,
             UnitScope scope = UnitScope::kBelowLimit);

  // The same snapshot, with unrestricted layouts and no stored field.
  RunResults(const RunResults& other);

  const std::string& output_directory() const { return output_directory_; }
  ResultReader& reader() { return *reader_; }
  // Its results have references in place of stored fields.
  ResultReader& logged_reader() { return logged_reader_; }
  const LogState& state() const { return reader_->state(); }
  uint64_t unit_count() const { return state().job->unit_count; }
  const std::shared_ptr<const StageView>& stage() const { return stage_; }
  // Returns the units that have ended without a result: the failed, skipped and blocked ones.
  RangeSet ListUnitsWithoutResult() const;
  // For a unit that is saved, or one of those.
  UnitStatus GetUnitStatus(uint64_t unit_id) const;
  // Null unless this is a table run or a stage. Otherwise it has a row for each unit.
  const TableJob* table_job() const { return table_job_ ? &*table_job_ : nullptr; }
  // The rows of metacomm.map, or null. The first call reads them, from the file of the snapshot.
  const python::CallRows* GetCallRows() const;
  // The table of a table run, or those columns of metacomm.map that have one number or string; or null.
  const MemberTable* GetMembers() const;
  // Throws kInvalidArgument, naming `command`, unless this is a table run.
  const TableJob& RequireTableJob(std::string_view command) const;
  // Throws kInvalidArgument if writing to `output_path` would replace the run's table.
  void CheckOutputPath(const std::string& output_path) const;

  // The results and the layouts lack the fields with `store=` until they are included.
  std::map<std::string, StorePolicy> ListStoredFields() const;
  // Includes the stored fields in which `paths` lie, and ignores the other paths. If it adds any, it undoes
  // RestrictLayouts, and references to layouts and indices of variables become invalid.
  void IncludeStoredFields(const std::vector<std::string>& paths,
                           const std::string& metacomm_path = "/proc/self/exe");
  void ExcludeStoredFields() {
    if (!stored_fields_->names().empty()) DefineLayouts({}, stored_fields_->blobs());
  }
  // Includes only that stored field, and gives it `value`, with its coordinates, without reading a blob. Only
  // results of that value's type may then be read.
  void IncludePlaceholder(const std::string& name, SparseValue value) {
    DefineLayouts({name}, nullptr, std::move(value));
  }
  // Includes those with store=site.
  void IncludeSiteFields();
  // Copies the included fields of `units` from their sites, which is much faster than reading them one by
  // one.
  void FetchStoredFields(const RangeSet& units) { stored_fields_->FetchFields(logged_reader_, units); }
  // Gives the references, and reads no blob.
  void VisitStoredFields(const RangeSet& units,
                         const std::function<void(uint64_t unit_id, const StoredField&)>& visit) {
    stored_fields_->VisitFields(logged_reader_, units, visit);
  }

  // The layout of the master's result type or, in a table or Python run, of one of the results. Every other
  // layout has variables of the same names and shapes; in such a run, their scalar types and annotations may
  // differ.
  const ResultLayout& job_layout() const { return *job_layout_; }
  // By type id; includes job_layout().
  const std::map<uint64_t, ResultLayout>& layouts() const { return layouts_; }
  const ResultLayout& GetLayout(uint64_t type_id) const;
  // Removes the layouts that no result of `units` has, if their annotations could otherwise describe those
  // results. Other results cannot be read afterwards, and references to layouts become invalid.
  void RestrictLayouts(const RangeSet& units);
  // Whether a variable has lost its shape or its dimensions' names, because the layouts disagreed about them.
  bool HasFlattenedVariables() const;
  // After RestrictLayouts, undoes the flattening and the padding that only the removed layouts needed.
  // Variables keep their indices.
  void RestoreShapes();
  const std::vector<std::string>& site_names() const { return site_names_; }
  // Returns the index as text if the job description is not readable.
  std::string GetSiteName(SiteIndex site) const;

 private:
  // Sets the included stored fields, and makes the layouts.
  void DefineLayouts(std::set<std::string> stored_names, std::shared_ptr<RunBlobReader> blobs,
                     SparseValue placeholder = {});
  void RemoveOtherStagesLayouts();
  void UniteLayouts();
  // Returns the ids of the remaining layouts, in the order of their first results.
  std::vector<uint64_t> RemoveUnusedLayouts(const RangeSet& saved_units);

  std::string output_directory_;
  std::shared_ptr<const StageView> stage_;
  std::unique_ptr<ResultReader> reader_;
  ResultReader logged_reader_ = *reader_;
  std::shared_ptr<const StoredFieldSelection> stored_fields_;
  std::optional<TableJob> table_job_;
  std::map<uint64_t, ResultLayout> layouts_;
  const ResultLayout* job_layout_ = nullptr;
  bool is_self_describing_ = false;  // A table or Python run.
  bool has_united_layouts_ = false;
  std::vector<std::string> site_names_;
  std::shared_ptr<const FileDescriptor> call_file_;  // Null if it could not be opened.
  mutable std::once_flag call_rows_flag_, call_members_flag_;
  mutable std::optional<python::CallRows> call_rows_;
  mutable std::optional<MemberTable> call_members_;
};

}  // namespace metacomm
