#include "launcher/agent/sealed_file.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <pwd.h>
#include <unistd.h>

#include <memory>
#include <random>

#include "base/error.h"
#include "base/files/file_system.h"
#include "base/text.h"

namespace metacomm {
namespace {

// AES-256-GCM. A file has the nonce, the tag and the ciphertext.
constexpr int kKeySize = 32, kNonceSize = 12, kTagSize = 16;

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

void CheckCipherStatus(int status) {
  if (status != 1) throw Error(ErrorCode::kSystem, "OpenSSL cannot provide AES-256-GCM or random bytes");
}

std::string LoadSealingKey() {
  std::filesystem::path home = GetEnvironmentVariable("HOME");
  if (const passwd* user = home.empty() ? getpwuid(geteuid()) : nullptr) home = user->pw_dir;
  if (!std::filesystem::is_directory(home)) throw Error(ErrorCode::kSystem, "there is no home directory");
  const std::filesystem::path path = home / ".local/state/metacomm/key";
  if (!std::filesystem::exists(path)) {
    Bytes key(kKeySize);
    CheckCipherStatus(RAND_bytes(key.data(), kKeySize));
    std::filesystem::create_directories(path.parent_path());
    // Agents on many hosts may get here together. A link replaces nothing, so the first key stays.
    const std::string new_path = fmt::format("{}.{:08x}", path.native(), std::random_device()());
    ReplaceFile(new_path, AsText(key), {.is_private = true});
    std::ignore = link(new_path.c_str(), path.c_str());
    unlink(new_path.c_str());
  }
  std::string key = ReadFile(path);
  if (key.size() != kKeySize) throw Error(ErrorCode::kSystem, path.native() + " is damaged");
  return key;
}

// Returns the context before its final step.
CipherContext ApplyCipher(bool encrypts, const uint8_t* nonce, ByteView input, uint8_t* output) {
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  CheckCipherStatus(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr,
                                      AsBytes(LoadSealingKey()).data(), nonce, encrypts ? 1 : 0));
  CheckCipherStatus(
      EVP_CipherUpdate(context.get(), output, &size, input.data(), static_cast<int>(input.size())));
  return context;
}

}  // namespace

void WriteSealedFile(const std::filesystem::path& path, ByteView contents) {
  Bytes file(kNonceSize + kTagSize + contents.size());
  CheckCipherStatus(RAND_bytes(file.data(), kNonceSize));
  const CipherContext context = ApplyCipher(true, file.data(), contents, file.data() + kNonceSize + kTagSize);
  int size = 0;
  CheckCipherStatus(EVP_CipherFinal_ex(context.get(), nullptr, &size));
  CheckCipherStatus(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kTagSize, &file[kNonceSize]));
  std::filesystem::create_directories(path.parent_path());
  ReplaceFile(path, AsText(file), {.is_durable = false, .is_private = true});
}

std::optional<Bytes> ReadSealedFile(const std::filesystem::path& path) {
  std::optional<std::string> file = ReadFileIfExists(path);
  if (!file || file->size() < kNonceSize + kTagSize) return std::nullopt;
  const ByteView ciphertext = AsBytes(*file).subspan(kNonceSize + kTagSize);
  Bytes contents(ciphertext.size());
  const CipherContext context = ApplyCipher(false, AsBytes(*file).data(), ciphertext, contents.data());
  CheckCipherStatus(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, kTagSize, &(*file)[kNonceSize]));
  int size = 0;
  if (EVP_CipherFinal_ex(context.get(), nullptr, &size) != 1) return std::nullopt;
  return contents;
}

}  // namespace metacomm
