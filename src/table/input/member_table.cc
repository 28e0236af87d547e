#include "table/input/member_table.h"

#include "base/checksum.h"
#include "base/serialization.h"

namespace metacomm {

MemberTable::MemberTable(std::vector<std::string> column_names, std::shared_ptr<std::string> buffer,
                         size_t row_capacity)
    : column_names_(std::move(column_names)) {
  rows_->buffer = std::move(buffer);
  rows_->offsets.reserve(row_capacity + 1);
}

void MemberTable::FinishRows() {
  std::string& buffer = *rows_->buffer;
  buffer.resize(rows_->packed.size());
  if (buffer.capacity() / 2 > buffer.size()) buffer.shrink_to_fit();
  rows_->packed = buffer;
}

void MemberTable::AppendRow(std::span<const std::string_view> cells) {
  METACOMM_CHECK(cells.size() == column_names_.size());
  if (rows_.use_count() > 1 || !rows_->buffer) {
    rows_ = std::make_shared<Rows>(
        Rows{.buffer = std::make_shared<std::string>(rows_->packed), .offsets = rows_->offsets});
  }
  std::string& buffer = *rows_->buffer;
  size_t offset = rows_->offsets.back(), end = offset + cells.size();
  for (const std::string_view cell : cells) end += cell.size();
  if (end > buffer.size()) buffer.resize(end);
  for (const std::string_view cell : cells) {
    std::char_traits<char>::move(&buffer[offset], cell.data(), cell.size());
    offset += cell.size();
    buffer[offset++] = '\0';
  }
  rows_->offsets.push_back(end);
  rows_->packed = {buffer.data(), end};
}

std::string_view MemberTable::GetPackedRow(uint64_t row_index) const {
  const uint64_t end = rows_->offsets.at(row_index + 1);
  return rows_->packed.substr(rows_->offsets[row_index], end - rows_->offsets[row_index]);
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
  if (rows_->packed == other.rows_->packed && rows_->offsets == other.rows_->offsets) rows_ = other.rows_;
}

bool MemberTable::IsSharedWith(const MemberTable& other) const {
  return rows_ == other.rows_ && column_names_ == other.column_names_ && text_columns_ == other.text_columns_;
}

void MemberTable::WriteHeader(ByteWriter& writer) const {
  WriteValue(writer, column_names_);
  writer.WriteVarint(row_count());
  for (uint64_t row_index = 0; row_index < row_count(); ++row_index)
    writer.WriteVarint(rows_->offsets[row_index + 1] - rows_->offsets[row_index]);
}

void MemberTable::Write(ByteWriter& writer) const {
  WriteHeader(writer);
  writer.WriteRaw(AsBytes(rows_->packed));
}

MemberTable MemberTable::ReadInPlace(ByteReader& reader, const SharedBytes& source) {
  MemberTable table;
  ReadValue(reader, {}, table.column_names_);
  std::vector<uint64_t>& offsets = table.rows_->offsets;
  const uint64_t row_count = reader.ReadVarint(reader.remaining().size());
  offsets.reserve(row_count + 1);
  while (offsets.size() <= row_count) offsets.push_back(offsets.back() + reader.ReadVarint(UINT32_MAX));
  table.rows_->packed = AsText(reader.ReadRaw(offsets.back()));
  table.rows_->source = source;
  return table;
}

MemberTable MemberTable::Read(ByteReader& reader) {
  MemberTable table = ReadInPlace(reader, {});
  table.rows_->source = SharedBytes::Copy(AsBytes(table.rows_->packed));
  table.rows_->packed = AsText(table.rows_->source);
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
