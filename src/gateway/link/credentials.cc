#include "gateway/link/credentials.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"
#include "base/files/file_system.h"
#include "base/system/old_kernel.h"
#include "gateway/link/openssl_support.h"

namespace metacomm {
namespace {

using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = OpenSslPointer<X509, X509_free>;

void CheckSuccess(bool is_successful) {
  if (!is_successful) {
    throw Error(ErrorCode::kSystem, "cannot generate the TLS credentials: " + TakeOpenSslError());
  }
}

// FIPS policies allow ECDSA with this curve, and not Ed25519.
Key GenerateKey() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  CheckSuccess(key != nullptr);
  return key;
}

void AddExtension(X509* certificate, int identifier, const char* value) {
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value));
  CheckSuccess(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

// A null `authority` gives the self-signed certificate of the authority. The validity period is unlimited
// (RFC 5280, section 4.1.2.5), so that neither a wrong clock nor a long run breaks a link.
Certificate IssueCertificate(EVP_PKEY* key, X509* authority, EVP_PKEY* authority_key) {
  Certificate certificate(X509_new());
  CheckSuccess(certificate != nullptr);
  X509* const subject = certificate.get();
  const bool is_authority = authority == nullptr;
  const char* common_name = is_authority ? "metacomm job authority" : "metacomm gateway";
  CheckSuccess(
      X509_set_version(subject, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set(X509_get_serialNumber(subject), is_authority ? 1 : 2) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(subject), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(subject), "99991231235959Z") == 1 &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(subject), "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(common_name), -1, -1, 0) == 1 &&
      X509_set_issuer_name(subject, X509_get_subject_name(is_authority ? subject : authority)) == 1 &&
      X509_set_pubkey(subject, key) == 1);
  AddExtension(subject, NID_basic_constraints,
               is_authority ? "critical,CA:TRUE,pathlen:0" : "critical,CA:FALSE");
  AddExtension(subject, NID_key_usage, is_authority ? "critical,keyCertSign" : "critical,digitalSignature");
  if (!is_authority) AddExtension(subject, NID_ext_key_usage, "serverAuth,clientAuth");
  CheckSuccess(X509_sign(subject, authority_key, EVP_sha256()) > 0);
  return certificate;
}

// Replaces `path` atomically with what `write_pem(BIO*)` writes.
template <typename Function>
void WritePemFile(const std::string& path, Function write_pem) {
  const OpenSslPointer<BIO, BIO_free> output(BIO_new(BIO_s_mem()));
  CheckSuccess(output != nullptr && write_pem(output.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  ReplaceFile(path, {text, size}, {.is_private = true});
}

}  // namespace

void GenerateCredentials(const std::string& directory) {
  const std::string authority_path = directory + "/" + kAuthorityCertificateFile;
  const std::string certificate_path = directory + "/" + kGatewayCertificateFile;
  const std::string key_path = directory + "/" + kGatewayKeyFile;
  const auto is_present = [](const std::string& path) { return access(path.c_str(), F_OK) == 0; };
  if (is_present(authority_path) && is_present(certificate_path) && is_present(key_path)) return;

  const Key authority_key = GenerateKey();
  const Key key = GenerateKey();
  const Certificate authority = IssueCertificate(authority_key.get(), nullptr, authority_key.get());
  const Certificate certificate = IssueCertificate(key.get(), authority.get(), authority_key.get());
  // The authority's certificate is removed first and written last, so an interrupted call is repeated in
  // full.
  unlink(authority_path.c_str());
  WritePemFile(key_path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  WritePemFile(certificate_path, [&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
  WritePemFile(authority_path, [&](BIO* output) { return PEM_write_bio_X509(output, authority.get()); });
}

}  // namespace metacomm

// Replaces the C library's for OpenSSL, which otherwise has no entropy on a kernel that lacks getrandom but
// has a version above 4.7, as under some system call filters.
extern "C" int getentropy(void* buffer,
                          size_t size) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  try {
    metacomm::FillRandomBytes({static_cast<uint8_t*>(buffer), size});
    return 0;
  } catch (const metacomm::Error&) {
    errno = EIO;
    return -1;
  }
}
