#include "mpi/collective/output_backup.h"

#include <algorithm>

namespace metacomm::mpi {
namespace {

using RangeVisitor = std::function<void(uint8_t* address, size_t size)>;

// Visits the memory of the scalars of `count` consecutive values. Gaps may belong to other threads.
void VisitRanges(const MemoryType& type, uintptr_t address, uint64_t count, const RangeVisitor& visit) {
  if (count == 0 || type.data_size() == 0) return;
  if (type.kind() == MemoryType::Kind::kScalar && std::cmp_equal(type.extent(), type.data_size()))
    return visit(reinterpret_cast<uint8_t*>(address), static_cast<size_t>(count * type.data_size()));
  for (; count > 0; --count, address += static_cast<uintptr_t>(type.extent())) {
    if (type.kind() == MemoryType::Kind::kScalar)
      visit(reinterpret_cast<uint8_t*>(address), static_cast<size_t>(type.data_size()));
    for (uint64_t index = 0; type.kind() == MemoryType::Kind::kStrided && index < type.element_count();
         ++index)
      VisitRanges(*type.element(), address + static_cast<uintptr_t>(index * type.stride()), 1, visit);
    for (const MemoryBlock& block : type.blocks())
      VisitRanges(*type.element(), address + static_cast<uintptr_t>(block.offset), block.count, visit);
    for (const MemoryField& field : type.fields())
      VisitRanges(*field.type, address + static_cast<uintptr_t>(field.offset), 1, visit);
  }
}

void VisitRanges(const BufferParts& parts, const RangeVisitor& visit) {
  for (const Buffer& part : parts)
    VisitRanges(*part.datatype().memory_type(), reinterpret_cast<uintptr_t>(part.address()), part.count(),
                visit);
}

}  // namespace

void RunWithOutputBackup(Communicator& communicator, const BufferParts& outputs,
                         const std::function<void()>& operation) {
  if ((!HasSeveralSites() && GetDeclaredAbi() == GetNativeAbi()) ||
      communicator.GetErrorHandler()->handle == MPI_ERRORS_ARE_FATAL) {
    return operation();
  }
  Bytes backup;
  VisitRanges(outputs,
              [&](uint8_t* address, size_t size) { backup.insert(backup.end(), address, address + size); });
  try {
    operation();
  } catch (const std::exception&) {
    if (TranslateException().error_class() != MPI_ERR_CONVERSION) throw;
    const uint8_t* source = backup.data();
    VisitRanges(outputs, [&](uint8_t* address, size_t size) {
      std::copy_n(std::exchange(source, source + size), size, address);
    });
    throw;
  }
}

}  // namespace metacomm::mpi
