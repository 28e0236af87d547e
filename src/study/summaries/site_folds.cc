#include "study/summaries/site_folds.h"

#include <fmt/format.h>

#include <future>

#include "base/system/processor_count.h"
#include "launcher/stores/run_stores.h"
#include "summary/stored_fold.h"

namespace metacomm {
namespace {

// The host is usually a login node.
constexpr unsigned kMaxSiteFoldThreadCount = 4;

struct SiteFoldRequest {
  SummaryDefinition definition;
  std::vector<StoredMember> members;
  METACOMM_FIELDS(definition, members)
};

// It follows the field partial, if there is one.
struct SiteFoldReply {
  RangeSet folded_indices;  // Into the request's members: those whose originals the store has.
  std::optional<ErrorCode> error_code;
  std::string error_message;
  METACOMM_FIELDS(folded_indices, error_code, error_message)
};

class DirectoryBlobReader : public BlobReader {
 public:
  explicit DirectoryBlobReader(const BlobDirectory& directory) : directory_(directory) {}

  void ReadRange(const BlobReference& reference, uint64_t offset, uint64_t size,
                 const std::function<void(ByteView)>& consume) override {
    VisitChunkRange(reference.id, offset, size, consume, [&](uint64_t index, uint64_t) {
      if (const std::optional<BlobChunk> chunk = directory_.ReadChunk(reference.id, index))
        return chunk->contents;
      throw BlobUnavailable(ErrorCode::kNotFound, reference, "a blob is damaged in " + directory_.path());
    });
  }

 private:
  const BlobDirectory& directory_;
};

bool HasOriginals(const BlobDirectory& directory, const StoredMember& member) {
  return std::ranges::all_of(
      member.arrays, [&](const StoredArray& array) { return directory.HasOriginal(array.reference.id); });
}

std::string DescribeUnavailableField(std::span<const StoredMember> members, const BlobUnavailable& error) {
  for (const StoredMember& member : members) {
    const auto array = std::ranges::find(member.arrays, error.reference, &StoredArray::reference);
    if (array == member.arrays.end()) continue;
    return fmt::format("cannot read the field of unit {}: {}. {}", array->unit_id, error.what(),
                       error.code() == ErrorCode::kNotFound
                           ? "`metacomm retry --lost-fields` computes such members again"
                           : "Repeat the command to continue");
  }
  return error.what();
}

std::vector<StoredMember> ListStoredMembers(RunResults& results, const RangeSet& saved_units,
                                            const SummaryMembers& members, const std::string& field_name) {
  std::map<uint64_t, BlobReference> references;
  results.VisitStoredFields(saved_units, [&](uint64_t unit_id, const StoredField& field) {
    if (field.name == field_name) references[unit_id] = field.reference;
  });
  std::vector<StoredMember> stored_members;
  for (uint64_t index = 0; index < members.saved_count(); ++index) {
    StoredMember& member = stored_members.emplace_back(StoredMember{{}, members.GetWeight(index)});
    for (const uint64_t unit_id : members.GetUnits(index)) {
      if (!references.contains(unit_id)) {
        throw Error(ErrorCode::kInvalidArgument,
                    fmt::format("cannot summarize {}: unit {} has it at the master, but other units at their "
                                "sites. Select members that agree",
                                field_name, unit_id));
      }
      member.arrays.push_back({unit_id, references.at(unit_id)});
    }
  }
  return stored_members;
}

struct SiteFolds {
  std::vector<ByteSource> partials;
  std::vector<StoredMember> remaining_members;
};

// A member that no host has folded remains. Fetching it then finds a copy, or gives the cause.
SiteFolds FoldAtSite(RunStores& stores, SiteIndex site, SiteFoldRequest request,
                     const std::string& temporary_directory) {
  SiteFolds folds;
  std::optional<Error> fold_error;
  VisitStores(stores, site, [&](StoreSession& session) {
    SiteFoldReply reply;
    const ByteSource partial = CollectBytes(temporary_directory, [&](const auto& write) {
      const SharedBytes bytes = session.RunRequest(Serialize(request), write);
      if (!bytes.empty()) reply = Deserialize<SiteFoldReply>(bytes);
    });
    if (reply.error_code) fold_error.emplace(*reply.error_code, reply.error_message);
    if (fold_error || reply.folded_indices.empty()) return fold_error.has_value();
    folds.partials.push_back(partial);
    std::vector<StoredMember> members = std::exchange(request.members, {});
    for (size_t index = 0; index < members.size(); ++index) {
      if (!reply.folded_indices.Contains(index)) request.members.push_back(std::move(members[index]));
    }
    return request.members.empty();
  });
  if (fold_error) throw Error(*fold_error);
  folds.remaining_members = std::move(request.members);
  return folds;
}

}  // namespace

Bytes AnswerFoldRequest(const BlobDirectory& directory, const SharedBytes& serialized_request,
                        const std::function<void(ByteView)>& write) {
  const auto request = Deserialize<SiteFoldRequest>(serialized_request);
  DirectoryBlobReader reader(directory);
  FieldFolder folder(request.definition,
                     {.thread_count = std::min<unsigned>(GetProcessorCount(), kMaxSiteFoldThreadCount),
                      .may_list_members = true},
                     directory.path());
  SiteFoldReply reply;
  try {
    for (size_t index = 0; index < request.members.size(); ++index) {
      if (!HasOriginals(directory, request.members[index])) continue;
      folder.AddMember(request.members[index], reader);
      reply.folded_indices.Insert(index);
    }
    if (!reply.folded_indices.empty()) folder.WritePartial(write);
  } catch (const BlobUnavailable& error) {
    reply = {{}, error.code(), DescribeUnavailableField(request.members, error)};
  } catch (const Error& error) {
    reply = {{}, error.code(), error.what()};
  }
  return Serialize(reply);
}

FieldSummary FoldStoredField(RunResults& results, const SummaryUnits& units, const std::string& field_name,
                             const SummaryOptions& options) {
  const SummaryDefinition& definition = options.definition;
  CheckSummaryDefinition(definition, true);
  const SummaryMembers members(definition, results.GetMembers(), units);
  members.CheckTotalWeight(definition);
  RunStores stores(results.output_directory());
  std::vector<StoredMember> local_members;
  std::map<SiteIndex, SiteFoldRequest> requests;
  for (StoredMember& member : ListStoredMembers(results, units.saved, members, field_name)) {
    const SiteIndex site = member.arrays[0].reference.site;
    const bool is_local =
        std::ranges::any_of(member.arrays,
                            [&](const StoredArray& array) { return array.reference.site != site; }) ||
        std::ranges::all_of(member.arrays, [&](const StoredArray& array) {
          return stores.local_stores().HasOriginal(array.reference);
        });
    (is_local ? local_members : requests.try_emplace(site, definition).first->second.members)
        .push_back(std::move(member));
  }
  const std::string& temporary_directory = options.resources.temporary_directory;
  std::vector<std::future<SiteFolds>> site_folds;
  site_folds.reserve(requests.size());
  for (auto& [site, request] : requests)
    site_folds.push_back(std::async(std::launch::async, FoldAtSite, std::ref(stores), site,
                                    std::move(request), temporary_directory));
  FieldFolder folder(definition, {options.resources.thread_count}, temporary_directory);
  for (std::future<SiteFolds>& future : site_folds) {
    SiteFolds folds = future.get();
    for (const ByteSource& partial : folds.partials) folder.AddPartial(partial);
    std::ranges::move(folds.remaining_members, std::back_inserter(local_members));
  }
  RangeSet local_units;
  for (const StoredMember& member : local_members) {
    for (const StoredArray& array : member.arrays) local_units.Insert(array.unit_id);
  }
  results.ExcludeStoredFields();
  results.IncludeStoredFields({field_name});
  results.FetchStoredFields(local_units);
  RunBlobReader reader(results.output_directory(), "/proc/self/exe");
  try {
    for (const StoredMember& member : local_members) folder.AddMember(member, reader);
    folder.AddSkippedMembers(members);
    return {.longest_unit_id = folder.grid().unit_id, .maps = folder.ComputeMaps()};
  } catch (const BlobUnavailable& error) {
    throw Error(error.code(), DescribeUnavailableField(local_members, error));
  }
}

}  // namespace metacomm
