#include "io/untracking.h"

#include <absl/functional/function_ref.h>
#include <libmnl/libmnl.h>
#include <netinet/in.h>
#include <netpacket/packet.h>
// These need the one above first.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <array>

#include "io/descriptor.h"

namespace ff {
namespace {

constexpr const char* kNftTable = "flowfabric";
constexpr const char* kNftChain = "untracked";
constexpr const char* kNftCopiesChain = "copies";
constexpr int32_t kNftPriority = -350;  // Fragments have been joined, and the `raw` rules are still to come.
constexpr std::string_view kNftFailure = "cannot keep the agent's nftables rule";

template <typename Fill>
void put_nested(nlmsghdr* message, uint16_t type, Fill fill) {
  nlattr* nest = mnl_attr_nest_start(message, type);
  fill();
  mnl_attr_nest_end(message, nest);
}

// Writes a rule's expressions, all of which use one register.
struct Expressions {
  void load_meta(uint32_t key) const {
    add("meta", [&] { put(NFTA_META_KEY, key), put(NFTA_META_DREG, NFT_REG_1); });
  }
  void load_state(uint32_t mask) const {
    add("ct", [&] { put(NFTA_CT_KEY, NFT_CT_STATE), put(NFTA_CT_DREG, NFT_REG_1); });
    add("bitwise", [&] {
      put(NFTA_BITWISE_SREG, NFT_REG_1), put(NFTA_BITWISE_DREG, NFT_REG_1),
          put(NFTA_BITWISE_LEN, sizeof(mask));
      put_value(NFTA_BITWISE_MASK, mask), put_value(NFTA_BITWISE_XOR, 0);
    });
  }
  void compare(uint32_t how, uint32_t value) const {
    add("cmp",
        [&] { put(NFTA_CMP_SREG, NFT_REG_1), put(NFTA_CMP_OP, how), put_value(NFTA_CMP_DATA, value); });
  }
  void set_meta(uint32_t key, auto value) const {
    add("immediate", [&] { put(NFTA_IMMEDIATE_DREG, NFT_REG_1), put_value(NFTA_IMMEDIATE_DATA, value); });
    add("meta", [&] { put(NFTA_META_KEY, key), put(NFTA_META_SREG, NFT_REG_1); });
  }
  void add(const char* name, absl::FunctionRef<void()> fill) const {
    put_nested(rule, NFTA_LIST_ELEM, [&] {
      mnl_attr_put_strz(rule, NFTA_EXPR_NAME, name);
      put_nested(rule, NFTA_EXPR_DATA, fill);
    });
  }
  void put(uint16_t type, uint32_t number) const { mnl_attr_put_u32(rule, type, htonl(number)); }
  void put_value(uint16_t type, auto value) const {
    put_nested(rule, type, [&] { mnl_attr_put(rule, NFTA_DATA_VALUE, sizeof(value), &value); });
  }

  nlmsghdr* rule;
};

}  // namespace

class Untracking::Messages {
 public:
  // A table's name is the first attribute of each kind of message.
  nlmsghdr* add(uint16_t type, uint16_t flags = 0) {
    nlmsghdr* message = put(NFNL_SUBSYS_NFTABLES << 8 | type, NLM_F_ACK | flags, NFPROTO_INET);
    mnl_attr_put_strz(message, NFTA_TABLE_NAME, kNftTable);
    return message;
  }
  // A table must exist to be deleted.
  void begin_without_table() {
    put(NFNL_MSG_BATCH_BEGIN, 0, AF_UNSPEC);
    add(NFT_MSG_NEWTABLE, NLM_F_CREATE);
    add(NFT_MSG_DELTABLE);
  }
  void end() { put(NFNL_MSG_BATCH_END, 0, AF_UNSPEC); }

  const uint8_t* data() const { return bytes_.data(); }
  size_t size() const { return last_ == nullptr ? 0 : last_at_ + last_->nlmsg_len; }

 private:
  nlmsghdr* put(uint16_t type, uint16_t flags, uint8_t family) {
    last_at_ = size();
    last_ = mnl_nlmsg_put_header(&bytes_[last_at_]);
    last_->nlmsg_type = type;
    last_->nlmsg_flags = NLM_F_REQUEST | flags;
    *static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(last_, sizeof(nfgenmsg))) = {
        family, NFNETLINK_V0, htons(NFNL_SUBSYS_NFTABLES)};
    return last_;
  }

  alignas(nlmsghdr) std::array<uint8_t, 2048> bytes_{};
  size_t last_at_ = 0;
  nlmsghdr* last_ = nullptr;
};

// The kernel has queued all of its answers by the time that the call returns.
int Untracking::send(const Messages& messages) {
  if (!socket_) {
    mnl_socket* opened = mnl_socket_open2(NETLINK_NETFILTER, SOCK_CLOEXEC | SOCK_NONBLOCK);
    checked(opened != nullptr ? 0 : -1, kNftFailure);
    socket_.reset(opened, mnl_socket_close);
  }
  checked(mnl_socket_sendto(socket_.get(), messages.data(), messages.size()), kNftFailure);
  alignas(nlmsghdr) std::array<uint8_t, 8192> answer{};
  int error = 0;
  for (ssize_t size = 0; (size = mnl_socket_recvfrom(socket_.get(), answer.data(), answer.size())) > 0;) {
    if (mnl_cb_run(answer.data(), static_cast<size_t>(size), 0, 0, nullptr, nullptr) < 0 && error == 0)
      error = errno;
  }
  return error;
}

void Untracking::restore(uint32_t mark, std::optional<uint32_t> priority) {
  // Each chain and rule gets the next handle.
  Messages question;
  nlmsghdr* last = question.add(NFT_MSG_GETRULE);
  mnl_attr_put_strz(last, NFTA_RULE_CHAIN, priority ? kNftCopiesChain : kNftChain);
  mnl_attr_put_u64(last, NFTA_RULE_HANDLE, htobe64(priority ? 4 : 2));
  const bool had_copies = std::exchange(has_copies_, priority.has_value());
  if (send(question) == 0 && (has_copies_ || !had_copies)) return;

  Messages batch;
  batch.begin_without_table();
  batch.add(NFT_MSG_NEWTABLE, NLM_F_CREATE);
  const auto add_chain = [&](const char* name, int32_t position, auto fill) {
    nlmsghdr* chain = batch.add(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
    mnl_attr_put_strz(chain, NFTA_CHAIN_NAME, name);
    put_nested(chain, NFTA_CHAIN_HOOK, [&] {
      mnl_attr_put_u32(chain, NFTA_HOOK_HOOKNUM, htonl(NF_INET_PRE_ROUTING));
      mnl_attr_put_u32(chain, NFTA_HOOK_PRIORITY, htonl(static_cast<uint32_t>(position)));
    });
    nlmsghdr* rule = batch.add(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND);
    mnl_attr_put_strz(rule, NFTA_RULE_CHAIN, name);
    put_nested(rule, NFTA_RULE_EXPRESSIONS, [&] { fill(Expressions{rule}); });
  };
  add_chain(kNftChain, kNftPriority, [&](const Expressions& rule) {
    rule.load_meta(NFT_META_MARK), rule.compare(NFT_CMP_EQ, mark);
    rule.add("notrack", [] {});
    rule.set_meta(NFT_META_MARK, uint32_t{0});
  });
  if (priority) {
    add_chain(kNftCopiesChain, 0, [&](const Expressions& rule) {
      rule.load_meta(NFT_META_PRIORITY), rule.compare(NFT_CMP_EQ, *priority);
      rule.load_state(NF_CT_STATE_BIT(IP_CT_ESTABLISHED) | NF_CT_STATE_UNTRACKED_BIT),
          rule.compare(NFT_CMP_NEQ, 0);
      rule.set_meta(NFT_META_PKTTYPE, uint8_t{PACKET_HOST}), rule.set_meta(NFT_META_PRIORITY, uint32_t{0});
    });
  }
  batch.end();
  if (const int error = send(batch))
    throw std::system_error(error, std::generic_category(), std::string(kNftFailure));
}

void Untracking::remove() {
  Messages batch;
  batch.begin_without_table();
  batch.end();
  send(batch);
}

}  // namespace ff
