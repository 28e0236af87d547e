#include "table/input/member_table.h"

#include "base/checksum.h"
#include "base/serialization.h"

namespace metacomm {

void MemberTable::AppendRow(std::span<const std::string_view> cells) {
  METACOMM_CHECK(cells.size() == column_names_.size());
  if (rows_.use_count() > 1) rows_ = std::make_shared<Rows>(*rows_);
  for (const std::string_view cell : cells) rows_->packed.append(cell).push_back('\0');
  rows_->offsets.push_back(rows_->packed.size());
}

std::string_view MemberTable::GetPackedRow(uint64_t row_index) const {
  const uint64_t end = rows_->offsets.at(row_index + 1);
  return std::string_view(rows_->packed).substr(rows_->offsets[row_index], end - rows_->offsets[row_index]);
}

std::string_view MemberTable::GetCell(uint64_t row_index, size_t column_index) const {
  std::string_view remaining = GetPackedRow(row_index);
  for (; column_index > 0; --column_index) remaining.remove_prefix(remaining.find('\0') + 1);
  return remaining.substr(0, remaining.find('\0'));
}

uint64_t MemberTable::ComputeRowChecksum(uint64_t row_count) const {
  return ComputeChecksum(AsBytes(rows_->packed).first(rows_->offsets.at(row_count)));
}

void MemberTable::ShareRows(const MemberTable& other) {
  if (*rows_ == *other.rows_) rows_ = other.rows_;
}

bool MemberTable::IsSharedWith(const MemberTable& other) const {
  return rows_ == other.rows_ && column_names_ == other.column_names_ && text_columns_ == other.text_columns_;
}

void MemberTable::Write(ByteWriter& writer) const {
  WriteValue(writer, column_names_);
  writer.WriteVarint(row_count());
  for (uint64_t row_index = 0; row_index < row_count(); ++row_index) {
    writer.WriteVarint(GetPackedRow(row_index).size());
  }
  writer.WriteRaw(AsBytes(rows_->packed));
}

MemberTable MemberTable::Read(ByteReader& reader) {
  MemberTable table;
  ReadValue(reader, {}, table.column_names_);
  for (uint64_t count = reader.ReadVarint(reader.remaining().size()); count > 0; --count) {
    table.rows_->offsets.push_back(table.rows_->offsets.back() + reader.ReadVarint(UINT32_MAX));
  }
  table.rows_->packed = AsText(reader.ReadRaw(table.rows_->offsets.back()));
  return table;
}

void SplitPackedRow(std::string_view packed_row, std::vector<std::string_view>& cells) {
  cells.clear();
  for (size_t end = 0; (end = packed_row.find('\0')) != std::string_view::npos;) {
    cells.push_back(packed_row.substr(0, end));
    packed_row.remove_prefix(end + 1);
  }
}

}  // namespace metacomm
