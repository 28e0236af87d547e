// The part of a worker's log that no longer changes. Memory holds 24 bytes for each 16 KiB of its records.
#pragma once

#include <deque>
#include <map>

#include "mpi/reissue/event.h"
#include "mpi/reissue/log_file.h"

namespace metacomm::mpi {

// What the stores of all workers share.
struct LogStorage {
  LogFile file;
  std::map<uint64_t, TypePtr> types;  // By id.
};

class EventStore {
 public:
  explicit EventStore(LogStorage& storage) : storage_(storage) {}

  void AppendEvent(const Event& event);
  // Makes ReadNextEvent start at the first event. No event may be appended until it has returned the last.
  void StartReading();
  // Returns nullopt at the end. Throws as LogFile::Read does.
  std::optional<Event> ReadNextEvent();
  bool is_empty() const { return chunks_.empty() && buffer_.empty(); }

 private:
  struct Record {
    Event event;
    std::optional<uint64_t> type_id;
    SharedBytes small_payload;
    std::optional<Extent> large_payload;
    METACOMM_FIELDS(event, type_id, small_payload, large_payload)
  };

  void WriteChunk();

  LogStorage& storage_;
  std::vector<Extent> chunks_;
  Bytes buffer_;  // The records after those in chunks_.
  size_t next_chunk_index_ = 0;
  std::deque<Record> read_records_;
};

}  // namespace metacomm::mpi
