// What an operator does to add a site, to remove one, and to change the copies.
#include "control/operate/site_removal.h"
#include "lab/fleet/fleet.h"

namespace ff::lab {
namespace {

constexpr Duration kSiteChangePatience = 2s;
constexpr Duration kBetweenLooksAtARemoval = 500ms;

struct Remover {
  Remover(const Config& config, int site)
      : operations(config, kSiteChangePatience),
        surveyor(config),
        removal(operations, surveyor, static_cast<SiteId>(site)) {}

  Operator operations;
  Surveyor surveyor;
  SiteRemoval removal;
};

}  // namespace

// Those that no other event adds.
std::vector<size_t> Fleet::first_nodes_of(int site) const {
  std::vector<size_t> nodes = layout_.targets({.site = site});
  std::erase_if(nodes, [&](size_t node) {
    const NodePlace& place = layout_.nodes[node];
    return place.role == Role::kForwarder ? place.number >= topology_.forwarders_per_site[site]
                                          : place.first_backend >= topology_.backends_per_site[site];
  });
  return nodes;
}

void Fleet::add_site(int site) {
  if (site >= topology_.founders() && added_sites_.insert(site).second) {
    for (const size_t node : first_nodes_of(site)) {
      prepare(node);
      switch_on(node);
    }
  }
  if (options_.machine != 0) return;
  chores_->add("changing the sites", [this, site] {
    Operator person(operator_config_, kSiteChangePatience);
    if (!person.add_site(site_name(site), *person.read_fabric().membership))
      throw std::runtime_error("the roll has just changed");
  });
}

void Fleet::remove_site(int site) {
  removed_sites_.insert(site);
  drop_dark_members(site);
  if (options_.machine != 0) return;
  chores_->add("changing the sites", [this, site] {
    const auto remover = std::make_shared<Remover>(operator_config_, site);
    Operator& person = remover->operations;
    if (!person.remove_site(static_cast<SiteId>(site), *person.read_fabric().membership, {}))
      throw std::runtime_error("the roll has just changed");
    const auto finish = [remover] {
      std::this_thread::sleep_for(kBetweenLooksAtARemoval);
      const auto [stage, obstacle] = remover->removal.advance();
      if (stage != SiteRemoval::Stage::kDone) throw std::runtime_error(obstacle);
    };
    chores_->add("retiring " + site_name(site), finish, /*due=*/false);
  });
}

void Fleet::set_copies(size_t copies) {
  if (options_.machine != 0) return;
  chores_->add("changing the sites", [this, copies] {
    Operator person(operator_config_, kSiteChangePatience);
    if (!person.set_panel_terms({copies, topology_.central_panels}, *person.read_fabric().membership))
      throw std::runtime_error("the roll has just changed");
  });
}

// Otherwise they would count against etcd's own majority for ever.
void Fleet::drop_dark_members(int site) {
  if (!dark_sites_.contains(site) || !removed_sites_.contains(site)) return;
  for (const size_t member : members_in(site)) {
    processes_.hold(etcd_.process(member));
    if (etcd_.leader()) chores_->add("removing a member of etcd", [this, member] { etcd_.remove(member); });
  }
}

}  // namespace ff::lab
