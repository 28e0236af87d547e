#pragma once

#include <fmt/ranges.h>
#include <openssl/evp.h>

#include "base/bytes.h"
#include "base/error.h"

namespace metacomm {

// The SHA-256 of a file's contents, from OpenSSL.
class Sha256Digest {
 public:
  explicit Sha256Digest(ByteView first_block = {}) {
    METACOMM_CHECK(EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
    AddBlock(first_block);
  }

  void AddBlock(ByteView block) { EVP_DigestUpdate(context_.get(), block.data(), block.size()); }
  // Returns the digest in hexadecimal. No block may follow.
  std::string FormatDigest() {
    std::array<uint8_t, 32> digest{};
    EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr);
    return fmt::format("{:02x}", fmt::join(digest, ""));
  }

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

}  // namespace metacomm
