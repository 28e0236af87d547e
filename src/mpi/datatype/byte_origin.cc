#include "mpi/datatype/byte_origin.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>

#include "wire/job_description.h"

namespace metacomm::mpi {
namespace {

// A type with an origin is a record of one field, which has one of these names, and the origin as its units.
constexpr const char* kBytesField = "mpi_bytes";
constexpr const char* kRawPackedField = "mpi_raw_packed";
constexpr const char* kPackedField = "mpi_packed";

std::atomic<PackedContent> packed_content = PackedContent::kUnpacked;

struct ByteSettings {
  Abi declared_abi = GetNativeAbi();
  std::string origin = FormatAbi(GetNativeAbi());
  bool has_portable_bytes = false;
  bool has_several_sites = false;
  bool has_origin_marks = false;
  uint8_t origin_mark = 0;
};

// Unlike real ABIs have unlike marks, from 0 to 127. Those of stand-ins have the highest bit.
uint8_t MakeAbiMark(const Abi& abi) {
  return (abi.byte_order == ByteOrder::kBig ? 1 : 0) | (abi.int_size != 4 ? 2 : 0) |
         (abi.long_size != 8 ? 4 : 0) | (abi.pointer_size != 8 ? 8 : 0) | (abi.is_wchar_signed ? 16 : 0) |
         (static_cast<int>(abi.long_double) - static_cast<int>(Encoding::kBinary64)) << 5;
}

const ByteSettings& GetSettings() {
  static const ByteSettings& settings = *[] {
    auto result = std::make_unique<ByteSettings>();
    if (!HasJob()) return result.release();
    const ProcessContext context = LoadProcessContext();
    result->declared_abi = ParseAbi(context.job.sites.at(context.site).abi);
    result->has_portable_bytes = context.job.has_portable_bytes;
    result->has_several_sites = context.job.CountActiveSites() > 1;
    const auto is_unlike = [&](const SiteDescription& site) {
      return !site.IsRetired() && site.abi != context.job.sites.at(context.site).abi;
    };
    result->has_origin_marks =
        !result->has_portable_bytes && std::ranges::any_of(context.job.sites, is_unlike);
    result->origin_mark = MakeAbiMark(result->declared_abi);
    // The bytes of a stand-in are those of neither ABI's real hosts.
    if (result->declared_abi != GetNativeAbi()) {
      result->origin_mark |= 0x80;
      result->origin = FormatAbi(result->declared_abi) + " (a stand-in on " + result->origin + ")";
    }
    return result.release();
  }();
  return settings;
}

const Field* FindOriginField(const Type& type) {
  if (type.fields().size() != 1 || type.fields()[0].units.empty()) return nullptr;
  const Field& field = type.fields()[0];
  return field.name == kBytesField || field.name == kRawPackedField || field.name == kPackedField ? &field
                                                                                                  : nullptr;
}

}  // namespace

bool HasJob() { return std::getenv("METACOMM_JOB_DIRECTORY") != nullptr; }

const Abi& GetDeclaredAbi() { return GetSettings().declared_abi; }

bool HasSeveralSites() { return GetSettings().has_several_sites; }

bool ContainsOpaqueBytes(const Type& type) {
  if (type.kind() == Type::Kind::kScalar) return type.c_type() == CType::kByte;
  if (type.element()) return ContainsOpaqueBytes(*type.element());
  return std::ranges::any_of(type.fields(),
                             [](const Field& field) { return ContainsOpaqueBytes(*field.type); });
}

std::optional<std::string> FindRequiredOrigin() {
  return GetSettings().has_portable_bytes ? std::nullopt : std::optional(GetSettings().origin);
}

TypePtr AddOrigin(const TypePtr& type) {
  return ContainsOpaqueBytes(*type) ? Type::MakeRecord({{kBytesField, type, GetSettings().origin}}) : type;
}

const TypePtr& RemoveOrigin(const TypePtr& message_type) {
  const Field* field = FindOriginField(*message_type);
  return field != nullptr ? field->type : message_type;
}

bool HasForeignOrigin(const Type& message_type) {
  const Field* field = FindOriginField(message_type);
  return field != nullptr && field->units != GetSettings().origin;
}

void CheckOrigin(const Type& message_type, bool may_be_portable) {
  const bool has_portable_bytes = GetSettings().has_portable_bytes;
  if (!HasForeignOrigin(message_type) || (may_be_portable && has_portable_bytes)) return;
  throw Error(
      ErrorCode::kConversion,
      "MPI_BYTE data from " + message_type.fields()[0].units + " cannot be converted for " +
          GetSettings().origin + "; describe it with a datatype" +
          (may_be_portable ? ", or set portable_bytes = true if it means the same on every ABI" : ""));
}

bool HasOriginMarks() { return GetSettings().has_origin_marks; }

uint8_t GetOriginMark() { return GetSettings().origin_mark; }

void ThrowForeignPackedByte() {
  throw Error(
      ErrorCode::kConversion,
      "the packed data has no MPI_BYTE from " + GetSettings().origin +
          " at this position; describe it with a datatype, or set portable_bytes = true if it means the "
          "same on every ABI");
}

void RecordPackedContent(PackedContent content) {
  PackedContent previous = packed_content;
  while (previous < content && !packed_content.compare_exchange_weak(previous, content)) continue;
}

const TypePtr& GetPackedMessageType() {
  static const auto& types = *[] {
    const auto make_type = [](const char* name, const std::string& origin) {
      return Type::MakeRecord({{name, Type::MakeScalar(CType::kByte, GetNativeAbi()), origin}});
    };
    const std::string& origin = GetSettings().origin;
    return new std::array{make_type(kRawPackedField, origin), make_type(kPackedField, ""),
                          make_type(kPackedField, origin),
                          make_type(kPackedField, "another ABI, in MPI_PACKED,")};
  }();
  return types[static_cast<size_t>(packed_content.load())];
}

std::optional<PackedContent> FindPackedContent(const Type& message_type) {
  if (message_type.fields().size() != 1) return std::nullopt;
  const Field& field = message_type.fields()[0];
  if (field.name == kRawPackedField) return PackedContent::kUnpacked;
  if (field.name != kPackedField) return std::nullopt;
  if (field.units.empty()) return PackedContent::kValues;
  return HasForeignOrigin(message_type) ? PackedContent::kForeignBytes : PackedContent::kOwnBytes;
}

}  // namespace metacomm::mpi
