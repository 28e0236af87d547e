#include "summary/fold/largest_values.h"

#include <algorithm>
#include <cmath>

namespace metacomm {

LargestValues::LargestValues(size_t capacity, size_t width)
    : capacity_(capacity), heaps_(capacity > 0 ? width : 0), floors_(heaps_.size(), NAN) {}

void LargestValues::AddValue(size_t index, double value) {
  std::vector<double>& heap = heaps_[index];
  if (heap.size() == capacity_) {
    std::ranges::pop_heap(heap, std::greater());
    heap.pop_back();
  }
  heap.push_back(value);
  std::ranges::push_heap(heap, std::greater());
  if (heap.size() == capacity_) floors_[index] = heap.front();
}

void LargestValues::AddValues(std::span<const double> values) {
  for (size_t index = 0; index < heaps_.size(); ++index) {
    if (!(values[index] <= floors_[index]) && !std::isnan(values[index])) AddValue(index, values[index]);
  }
}

void LargestValues::Merge(const LargestValues& other, CellMapping mapping) {
  for (size_t index = 0; index < heaps_.size(); ++index) {
    for (const double value : other.heaps_[mapping.GetSourceIndex(index)]) {
      if (!(value <= floors_[index])) AddValue(index, value);
    }
  }
}

void LargestValues::Normalize() {
  for (std::vector<double>& heap : heaps_) std::ranges::sort(heap);
}

void LargestValues::RemoveLowValues(const LargestValues& floor) {
  for (size_t index = 0; index < heaps_.size(); ++index) {
    if (std::erase_if(heaps_[index], [&](double value) { return value <= floor.floors_[index]; }) > 0)
      floors_[index] = NAN;
  }
}

void LargestValues::Write(PlaneWriter& writer) const {
  std::vector<uint64_t> counts;
  Plane values;
  for (const std::vector<double>& heap : heaps_) {
    counts.push_back(heap.size());
    values.insert(values.end(), heap.begin(), heap.end());
  }
  writer.WriteWords(counts);
  writer.WritePlane(values, PlaneContents::kNumbers);
}

void LargestValues::Read(PlaneReader& reader) {
  std::vector<uint64_t> counts(heaps_.size());
  reader.ReadWords(counts);
  size_t total_count = 0;
  for (const uint64_t count : counts) {
    if (count > capacity_) throw Error(ErrorCode::kProtocol, "a cell has more values than the largest rank");
    total_count += count;
  }
  Plane values(total_count);
  reader.ReadPlane(PlaneContents::kNumbers, values);
  const double* next = values.data();
  for (size_t index = 0; index < heaps_.size(); next += counts[index++]) {
    heaps_[index].assign(next, next + counts[index]);
    floors_[index] = counts[index] == capacity_ ? *next : NAN;
  }
}

double LargestValues::GetValue(size_t index, size_t rank) const {
  const std::vector<double>& heap = heaps_[index];
  return rank <= heap.size() ? heap[heap.size() - rank] : NAN;
}

}  // namespace metacomm
