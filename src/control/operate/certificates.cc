#include "control/operate/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sodium.h>

#include <memory>

#include "control/config/toml_reader.h"
#include "packet/address.h"

namespace ff {
namespace {

constexpr int kValidDays = 3650;

template <typename T, auto kFree>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(kFree), kFree>>;
using Buffer = Owned<BIO, BIO_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

void require(bool holds, std::string_view step) {
  if (!holds) throw InputError(fmt::format("cannot make a certificate: {}", step));
}

std::string written(auto write) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  require(write(buffer.get()) == 1, "encoding failed");
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &text));
  return {text, size};
}

Buffer reading(const std::string& text) { return Buffer(BIO_new_mem_buf(text.c_str(), -1)); }

void sign_from_today(X509* certificate, EVP_PKEY* issuer_key) {
  uint64_t serial = 0;
  randombytes_buf(&serial, sizeof serial);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial);
  // Other machines' clocks may be behind.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr);
  require(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "signing failed");
}

std::string pem_of(X509* certificate) {
  return written([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

std::pair<Certificate, PrivateKey> read_authority(const Credentials& authority) {
  Certificate certificate(PEM_read_bio_X509(reading(authority.certificate).get(), nullptr, nullptr, nullptr));
  PrivateKey key(PEM_read_bio_PrivateKey(reading(authority.key).get(), nullptr, nullptr, nullptr));
  require(certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1,
          "the authority's certificate and key are damaged, or do not belong together");
  return {std::move(certificate), std::move(key)};
}

// With no issuer, it signs itself.
Credentials make(const std::string& name, const Extensions& extensions, X509* issuer = nullptr,
                 EVP_PKEY* issuer_key = nullptr) {
  const PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const Certificate owned(X509_new());
  X509* certificate = owned.get();
  require(key && owned, "no key");
  if (issuer == nullptr) std::tie(issuer, issuer_key) = std::pair(certificate, key.get());
  X509_set_version(certificate, X509_VERSION_3);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509_set_pubkey(certificate, key.get());
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    require(extension && X509_add_ext(certificate, extension.get(), -1) == 1, value);
  }
  sign_from_today(certificate, issuer_key);
  return {pem_of(certificate), written([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

Credentials new_authority() {
  return make("flowfabric authority", {{NID_basic_constraints, "critical,CA:TRUE"},
                                       {NID_key_usage, "critical,keyCertSign"},
                                       {NID_subject_key_identifier, "hash"}});
}

Credentials renew_authority(const Credentials& authority) {
  const auto [certificate, key] = read_authority(authority);
  if (X509_self_signed(certificate.get(), 1) != 1) return authority;
  sign_from_today(certificate.get(), key.get());
  return {pem_of(certificate.get()), authority.key};
}

Credentials issue_certificate(const Credentials& authority, const std::string& name,
                              const std::vector<std::string>& hosts) {
  const auto [issuer, key] = read_authority(authority);
  Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, hosts.empty() ? "clientAuth" : "clientAuth,serverAuth"},
                        {NID_authority_key_identifier, "keyid"}};
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) names.push_back((IpAddress::parse(host) ? "IP:" : "DNS:") + host);
  if (!names.empty()) extensions.emplace_back(NID_subject_alt_name, fmt::to_string(fmt::join(names, ",")));
  return make(name, extensions, issuer.get(), key.get());
}

}  // namespace ff
