#include "study/planner/study_record.h"

namespace metacomm {

void StudyRecord::Write(ByteWriter& writer) const {
  writer.WriteVarint(units.size());
  for (const PlannedUnit& unit : units) {
    writer.WriteFixed(static_cast<uint8_t>(unit.kind));
    if (unit.kind == PlannedUnit::Kind::kFold) continue;
    writer.WriteVarint(unit.member.stage_index);
    writer.WriteVarint(unit.member.index);
    writer.WriteFixed(unit.input_hash);
  }
  WriteValue(writer, fold_plans);
  WriteValue(writer, stage_checksums);
  WriteValue(writer, releases);
  WriteValue(writer, preferred_sites);
}

StudyRecord StudyRecord::Read(ByteReader& reader) {
  StudyRecord record;
  for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
    const auto kind = reader.ReadFixed<uint8_t>();
    if (kind > static_cast<uint8_t>(PlannedUnit::Kind::kFold))
      throw Error(ErrorCode::kProtocol, "a unit of the study has an unknown kind");
    PlannedUnit& unit = record.units.emplace_back(PlannedUnit{static_cast<PlannedUnit::Kind>(kind)});
    if (unit.kind == PlannedUnit::Kind::kFold) continue;
    unit.member.stage_index = reader.ReadVarint();
    unit.member.index = reader.ReadVarint();
    unit.input_hash = reader.ReadFixed<uint64_t>();
  }
  ReadValue(reader, {}, record.fold_plans);
  ReadValue(reader, {}, record.stage_checksums);
  ReadValue(reader, {}, record.releases);
  ReadValue(reader, {}, record.preferred_sites);
  return record;
}

}  // namespace metacomm
