#pragma once

#include <openssl/ssl.h>

#include "gateway/link/openssl_support.h"

namespace metacomm {

// TLS 1.3 in which both sides must present a certificate from the job's authority, and no other is trusted.
class TlsContext {
 public:
  // Reads the files of GenerateCredentials. Throws kInvalidArgument, naming the file.
  explicit TlsContext(const std::string& credentials_directory);

  SSL_CTX* get() const { return context_.get(); }

 private:
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace metacomm
