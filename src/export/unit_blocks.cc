#include "export/unit_blocks.h"

#include <openssl/evp.h>

#include <deque>
#include <future>
#include <thread>
#include <utility>

#include "base/system/large_buffer.h"
#include "result_log/reader/result_source.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

constexpr uint64_t kBlockSize = 4 << 20;
constexpr size_t kMaxBlockUnitCount = 16384;
constexpr uint64_t kMaxPendingSize = 256 << 20;
constexpr unsigned kMaxPendingBlockCount = 16;

class BlockPipeline {
 public:
  BlockPipeline(const BlockConverter& convert_block, const PartSelection& selection)
      : convert_block_(convert_block), selection_(selection) {}

  // `converted_size` estimates the outcome's share of the converted block.
  void AppendOutcome(UnitOutcome outcome, uint64_t converted_size) {
    // A format may pad every row of a block to the size of its largest row.
    const uint64_t row_size = std::max(largest_row_size_, converted_size);
    const size_t row_count = block_.outcomes.size();
    if (row_count == kMaxBlockUnitCount || row_size * (row_count + 1) > kBlockSize) SubmitBlock();
    largest_row_size_ = std::max(largest_row_size_, converted_size);
    block_.outcomes.push_back(std::move(outcome));
  }

  // The block's thread reads the result.
  void AppendOutcome(UnitOutcome outcome, uint64_t converted_size, ResultSource source) {
    AppendOutcome(std::move(outcome), converted_size);
    sources_.emplace_back(block_.outcomes.size() - 1, std::move(source));
  }

  void Finish() {
    SubmitBlock();
    while (!pending_blocks_.empty()) WriteOldestBlock();
  }

 private:
  struct PendingBlock {
    std::future<std::function<void()>> write;
    uint64_t size = 0;
  };

  void SubmitBlock() {
    if (block_.outcomes.empty()) return;
    const uint64_t size = std::exchange(largest_row_size_, 0) * block_.outcomes.size();
    const uint64_t next_row = block_.first_row + block_.outcomes.size();
    if (selection_.elements) block_.selected_element_count = selection_.elements->size();
    // The write function may wait long, and must not keep the results meanwhile.
    auto convert = [this, block = std::exchange(block_, {next_row, {}}),
                    sources = std::exchange(sources_, {})]() mutable {
      for (auto& [row, source] : std::exchange(sources, {})) ReadResult(source, block.outcomes[row]);
      return convert_block_(std::exchange(block, {}));
    };
    pending_blocks_.push_back({std::async(std::launch::async, std::move(convert)), size});
    pending_size_ += size;
    const unsigned block_limit = std::min(std::thread::hardware_concurrency() + 1, kMaxPendingBlockCount);
    while (pending_blocks_.size() > block_limit || pending_size_ > kMaxPendingSize) WriteOldestBlock();
  }

  void ReadResult(ResultSource& source, UnitOutcome& outcome) const {
    if (selection_.is_whole()) {
      outcome.result = source.ReadAll();
      return;
    }
    auto selected = std::make_shared<SelectedParts>();
    outcome.layout->ReadParts(source, selection_, *selected);
    outcome.selected = std::move(selected);
  }

  void WriteOldestBlock() {
    pending_blocks_.front().write.get()();
    pending_size_ -= pending_blocks_.front().size;
    pending_blocks_.pop_front();
  }

  const BlockConverter& convert_block_;
  const PartSelection& selection_;
  UnitBlock block_;
  std::vector<std::pair<size_t, ResultSource>> sources_;  // With their rows in block_.
  uint64_t largest_row_size_ = 0;
  uint64_t pending_size_ = 0;
  std::deque<PendingBlock> pending_blocks_;
};

// A small slice would retain the reader's whole buffer.
SharedBytes DetachBytes(const SharedBytes& bytes) {
  if (bytes.size() >= kBlockSize) return bytes;
  const std::shared_ptr<uint8_t[]> copy = AllocateBuffer(bytes.size());
  std::ranges::copy(bytes.view(), copy.get());
  return {copy, {copy.get(), bytes.size()}};
}

}  // namespace

void UnitOutcome::GetParts(VariableParts& parts) const {
  if (!selected) return layout->SplitResult(result, parts);
  parts = selected->parts;
}

void ProcessUnitBlocks(RunResults& results, const RangeSet& units, const BlockConverter& convert_block,
                       const PartSelection& selection) {
  results.FetchStoredFields(units);
  BlockPipeline pipeline(convert_block, selection);
  // Failures are read first, because the reader cannot be used during its own scan.
  std::deque<UnitOutcome> failures;
  units.Intersect(results.state().failed_units).ForEach([&](uint64_t unit_id) {
    const UnitFailure failure = results.reader().ReadFailure(unit_id);
    failures.push_back({.unit_id = unit_id,
                        .failure_message = EscapeUnprintable(SplitText(failure.message, '\n').front()),
                        .site = failure.site,
                        .host = failure.host,
                        .revision = results.state().generations.GetUnitRevision(unit_id),
                        .cost = {.attempt_count = failure.attempt_count},
                        .status = UnitStatus::kFailed});
  });
  const auto get_row_size = [job = results.table_job()](uint64_t unit_id) {
    return job ? job->members.GetPackedRow(unit_id).size() +
                     job->members.column_names().size() * sizeof(std::string_view)
               : 0;
  };
  std::vector<uint64_t> empty_units;  // Without a result.
  units.Intersect(results.ListUnitsWithoutResult()).ForEach([&](uint64_t unit_id) {
    empty_units.push_back(unit_id);
  });
  auto next_empty_unit = empty_units.begin();
  const auto append_empty_units_before = [&](uint64_t unit_id) {
    for (; next_empty_unit != empty_units.end() && *next_empty_unit < unit_id; ++next_empty_unit) {
      UnitOutcome outcome{.unit_id = *next_empty_unit,
                          .revision = results.state().generations.GetRevision(),
                          .cost = {.attempt_count = 0},
                          .status = results.GetUnitStatus(*next_empty_unit)};
      if (outcome.status == UnitStatus::kFailed) {
        outcome = std::move(failures.front());
        failures.pop_front();
      }
      pipeline.AppendOutcome(std::move(outcome),
                             results.job_layout().type()->size() + get_row_size(*next_empty_unit));
    }
  };
  const auto append_result = [&](uint64_t unit_id, const StoredResult& result, ResultSource& source) {
    append_empty_units_before(unit_id);
    UnitOutcome outcome{.unit_id = unit_id,
                        .layout = &results.GetLayout(result.type_id),
                        .site = results.GetSiteName(result.site),
                        .host = result.host,
                        .rank = result.rank,
                        .revision = results.state().generations.GetUnitRevision(unit_id),
                        .cost = result.cost,
                        .status = results.GetUnitStatus(unit_id)};
    const uint64_t size = source.size() + get_row_size(unit_id);
    if (!source.is_loaded()) return pipeline.AppendOutcome(std::move(outcome), size, std::move(source));
    SharedBytes bytes = DetachBytes(source.ReadAll());
    if (selection.elements)
      return pipeline.AppendOutcome(std::move(outcome), size, ResultSource(std::move(bytes)));
    outcome.result = std::move(bytes);
    pipeline.AppendOutcome(std::move(outcome), size);
  };
  results.reader().ScanSources(units, append_result, selection.is_whole());
  append_empty_units_before(UINT64_MAX);
  pipeline.Finish();
}

std::string NameAllocator::AllocateName(std::string name, const std::string& prefix) {
  if (names_.insert(name).second) return name;
  const std::string stem = name.insert(0, prefix);
  while (!names_.insert(name).second) name = stem + '_' + std::to_string(++collision_counts_[stem] + 1);
  return name;
}

std::string EncodeAsText(ByteView bytes) {
  constexpr std::string_view kPrefix = "base64:";
  if (IsPrintableText(AsText(bytes)) && !AsText(bytes).starts_with(kPrefix))
    return std::string(AsText(bytes));
  std::string text(kPrefix);
  // EVP_EncodeBlock takes an int size, and writes a terminating NUL.
  constexpr size_t kPartSize = 3 << 20;
  for (size_t offset = 0; offset < bytes.size(); offset += kPartSize) {
    const ByteView part = bytes.subspan(offset, std::min(kPartSize, bytes.size() - offset));
    const size_t text_size = text.size();
    text.resize(text_size + (part.size() + 2) / 3 * 4);
    EVP_EncodeBlock(reinterpret_cast<uint8_t*>(&text[text_size]), part.data(), static_cast<int>(part.size()));
  }
  return text;
}

}  // namespace metacomm
