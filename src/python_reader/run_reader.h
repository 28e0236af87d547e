#pragma once

#include "bindings/python/python_api.h"
#include "export/netcdf/netcdf_variable.h"

namespace metacomm {

// Answers the requests of python/metacomm/_reader.py from a snapshot of an output directory. Values are read
// by the code of the NetCDF export, so both give the same. Use an object on one thread at a time.
class RunReader {
 public:
  using Json = nlohmann::json;
  using Reply = python::Reply;

  // `stage_name` is empty unless the run is a study.
  RunReader(const std::string& output_directory, const std::string& stage_name);

  // Throws kNotFound if the path no longer names the log of the snapshot. Requests read files by their paths.
  void CheckDirectory();

  // The counts, the table's column names, and the fields. A field's `index` names it in further requests.
  Json DescribeRun();
  // The fields in the sites' stores, which the first read of a unit fetches with `metacomm_path`.
  Json DescribeStoredFields(const std::string& metacomm_path);
  // The schema and the packed value of one stored field, in the type of that unit's own result. Throws
  // kNotFound unless it has the contents that `packed_reference` names.
  Reply ReadStoredValue(uint64_t unit_id, size_t stored_index, ByteView packed_reference,
                        const std::string& metacomm_path);
  // The NetCDF export's definitions (DatasetRecorder). A variable without `values` has an `index`.
  Json DescribeDataset();
  Json ReadFailures();
  // The schema of the column, and its packed values.
  Reply ReadColumn(size_t column_index);
  // For each unit, the sizes of its strings or of its numbers, which follow each other in the data.
  Reply ReadParts(size_t index, const RangeSet& units);
  // Stores a row of `row_size` bytes for each unit. Shorter rows keep their remaining bytes.
  // A row has only `elements`, which need an array of fixed shape.
  void ReadNumbers(size_t index, const RangeSet& units, const std::optional<RangeSet>& elements,
                   uint64_t row_size, uint8_t* rows);
  // The warnings, and the name, dtype and shape of each statistic, whose values follow each other in the
  // data.
  Reply Summarize(const Json& request, const RangeSet& units);

 private:
  struct ReadableVariable {
    NetcdfVariable description;
    bool is_raw_text = false;  // Is read as it was saved, and not as printable text.
    bool is_masked = false;    // Its integers become floats.
  };

  // The index of a stored field's variable has the number of its reader, from 1, above these bits.
  static constexpr size_t kVariableIndexBitCount = 20;

  RunReader(const RunResults& results, const std::string& stored_name, const std::string& metacomm_path,
            size_t number);
  // Returns the reader that has the variable, and makes `index` relative to it.
  RunReader& SelectReader(size_t& index);
  // Returns the saved units by a property of the variable, or nothing if all result types agree on it.
  Json GroupUnits(size_t variable_index, const std::function<std::string(const ResultVariable&)>& get_key);
  Json DescribeField(size_t variable_index);
  void CheckOutcomes(const RangeSet& units) const;
  PartSelection SelectParts(const ReadableVariable& variable) const;
  // Null unless the variable may need the table.
  const MemberTable* GetMembers(const ReadableVariable& variable) const;

  RunResults results_;
  FileDescriptor log_directory_;                // While it is open, no other directory gets its inode.
  std::map<uint64_t, RangeSet> units_by_type_;  // It is filled on demand.
  std::vector<ReadableVariable> variables_;
  std::vector<nc_type> column_types_;
  // Each stored field has a reader of its own, so that reading one field fetches no other.
  std::vector<std::unique_ptr<RunReader>> stored_readers_;
  const std::string stored_name_, metacomm_path_;
  const size_t first_index_ = 0;
};

}  // namespace metacomm
