#include "gateway/link/tls_context.h"

#include "base/error.h"
#include "gateway/link/credentials.h"

namespace metacomm {

TlsContext::TlsContext(const std::string& credentials_directory) : context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* const context = context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") != 1) {
    throw Error(ErrorCode::kSystem, "cannot initialize TLS 1.3: " + TakeOpenSslError());
  }
  const auto load_file = [&](const char* name, int (*load)(SSL_CTX*, const char*)) {
    const std::string path = credentials_directory + "/" + name;
    if (load(context, path.c_str()) != 1) {
      throw Error(ErrorCode::kInvalidArgument,
                  "cannot load the TLS credentials from " + path + ": " + TakeOpenSslError());
    }
  };
  load_file(kAuthorityCertificateFile, SSL_CTX_load_verify_file);
  load_file(kGatewayCertificateFile, SSL_CTX_use_certificate_chain_file);
  load_file(kGatewayKeyFile, [](SSL_CTX* target, const char* path) {
    return SSL_CTX_use_PrivateKey_file(target, path, SSL_FILETYPE_PEM);
  });
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // One recv call then fetches several records.
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, 128 << 10);
}

}  // namespace metacomm
