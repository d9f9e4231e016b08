#include "io/untracking.h"

#include <libmnl/libmnl.h>
#include <netinet/in.h>
// These need the one above first.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <array>

#include "io/descriptor.h"

namespace ff {
namespace {

constexpr const char* kNftTable = "flowfabric";
constexpr const char* kNftChain = "untracked";
constexpr int32_t kNftPriority = -350;  // Fragments have been joined, and the `raw` rules are still to come.
constexpr std::string_view kNftFailure = "cannot keep the agent's nftables rule";

template <typename Fill>
void put_nested(nlmsghdr* message, uint16_t type, Fill fill) {
  nlattr* nest = mnl_attr_nest_start(message, type);
  fill();
  mnl_attr_nest_end(message, nest);
}

void put_expressions(nlmsghdr* rule, uint32_t mark) {
  const auto put = [&](uint16_t type, uint32_t number) { mnl_attr_put_u32(rule, type, htonl(number)); };
  const auto put_value = [&](uint16_t type, uint32_t value) {
    put_nested(rule, type, [&] { mnl_attr_put_u32(rule, NFTA_DATA_VALUE, value); });
  };
  const auto expression = [&](const char* name, auto fill) {
    put_nested(rule, NFTA_LIST_ELEM, [&] {
      mnl_attr_put_strz(rule, NFTA_EXPR_NAME, name);
      put_nested(rule, NFTA_EXPR_DATA, fill);
    });
  };
  expression("meta", [&] { put(NFTA_META_KEY, NFT_META_MARK), put(NFTA_META_DREG, NFT_REG_1); });
  expression("cmp", [&] {
    put(NFTA_CMP_SREG, NFT_REG_1), put(NFTA_CMP_OP, NFT_CMP_EQ), put_value(NFTA_CMP_DATA, mark);
  });
  expression("notrack", [] {});
  expression("immediate", [&] { put(NFTA_IMMEDIATE_DREG, NFT_REG_1), put_value(NFTA_IMMEDIATE_DATA, 0); });
  expression("meta", [&] { put(NFTA_META_KEY, NFT_META_MARK), put(NFTA_META_SREG, NFT_REG_1); });
}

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

  alignas(nlmsghdr) std::array<uint8_t, 1024> bytes_{};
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

void Untracking::restore(uint32_t mark) {
  constexpr uint64_t kHandle = 2;  // The first after its chain's.
  Messages question;
  nlmsghdr* wanted = question.add(NFT_MSG_GETRULE);
  mnl_attr_put_strz(wanted, NFTA_RULE_CHAIN, kNftChain);
  mnl_attr_put_u64(wanted, NFTA_RULE_HANDLE, htobe64(kHandle));
  if (send(question) == 0) return;

  Messages batch;
  batch.begin_without_table();
  batch.add(NFT_MSG_NEWTABLE, NLM_F_CREATE);
  nlmsghdr* chain = batch.add(NFT_MSG_NEWCHAIN, NLM_F_CREATE);
  mnl_attr_put_strz(chain, NFTA_CHAIN_NAME, kNftChain);
  put_nested(chain, NFTA_CHAIN_HOOK, [&] {
    mnl_attr_put_u32(chain, NFTA_HOOK_HOOKNUM, htonl(NF_INET_PRE_ROUTING));
    mnl_attr_put_u32(chain, NFTA_HOOK_PRIORITY, htonl(static_cast<uint32_t>(kNftPriority)));
  });
  nlmsghdr* rule = batch.add(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND);
  mnl_attr_put_strz(rule, NFTA_RULE_CHAIN, kNftChain);
  put_nested(rule, NFTA_RULE_EXPRESSIONS, [&] { put_expressions(rule, mark); });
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
