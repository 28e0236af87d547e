// Compares a repeated call with the stored one.
#pragma once

#include <set>

#include "bindings/python/stored_call.h"

namespace metacomm::python {

constexpr const char* kOptionsChange = "the inputs' containers, result_type, units or precision";

// Returns an empty string if `call` has the inputs of `stored`. A table may have further rows.
std::string CompareInputs(const StoredCall& stored, const StoredCall& call);
// These return the descriptions of what differs, apart from the inputs.
std::set<std::string> ListChangedCode(const std::map<std::string, std::string>& stored_digests,
                                      const std::map<std::string, std::string>& digests);
std::set<std::string> ListChanges(const StoredCall& stored, const StoredCall& call);
// Returns the refusal if `call` declares results that cannot join those of `stored`, or an empty string.
std::string CompareResultOptions(const std::string& subject, const StoredCall& stored,
                                 const StoredCall& call);
// The same if `call` has another `store` than a saved result of `type`.
std::string CompareStores(const std::string& subject, const Type& type, const StoredCall& call);
bool HaveSameSharedInputs(const StoredCall& stored, const StoredCall& call);

// The parts of a refusal.
std::string DescribeCall(const std::string& output_directory, uint64_t first_unit_id);
std::string DescribeOtherInput(uint64_t row_index);
std::string FormatInputRefusal(const std::string& subject, const std::string& difference);
std::string FormatChangeRefusal(const std::string& subject, const std::set<std::string>& changes);
// Returns an empty string if nothing differs.
std::string DescribeRefusal(const std::string& output_directory, uint64_t first_unit_id,
                            const StoredCall& stored, const StoredCall& call);

}  // namespace metacomm::python
