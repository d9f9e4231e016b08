# shellcheck shell=bash
# What the scripts share: the repository's place, installing packages, and building.

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# install_packages LIST...: installs those packages of the lists in scripts/ that are missing.
install_packages() {
  local package service missing=() services=()
  while read -r package service; do
    [[ $package != *:* || ${package#*:} == "$(dpkg --print-architecture)" ]] || continue
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] && continue
    missing+=("$package")
    [[ -z $service ]] || services+=("$service.service")
  done < <(cd "$root/scripts" && grep -hv -e '^#' -e '^$' "$@")
  ((${#missing[@]} > 0)) || return 0

  echo "Installing ${missing[*]}" >&2
  # Debian starts a daemon as soon as it is installed. Drills and tests start their own.
  if [[ -d /run/systemd/system ]] && ((${#services[@]} > 0)); then
    echo "Masking ${services[*]}; 'systemctl unmask' undoes this" >&2
    as_root systemctl mask "${services[@]}"
  fi
  as_root apt-get update -q >&2
  as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends \
    -o DPkg::Lock::Timeout=300 "${missing[@]}" >&2
}

# How many compilers or linters to run at once: JOBS, or one a core as far as each can have 1.5 GiB.
job_count() {
  local cores by_memory
  cores=$(nproc)
  by_memory=$(awk '/^MemAvailable:/ { print int($2 / 1572864) }' /proc/meminfo)
  echo "${JOBS:-$((by_memory < 1 ? 1 : by_memory < cores ? by_memory : cores))}"
}

# build PRESET [TARGET...]
build() {
  local preset=$1
  shift
  (cd "$root" && cmake --preset "$preset" --log-level=WARNING >/dev/null &&
    cmake --build --preset "$preset" --parallel "$(job_count)" --target "${@:-all}")
}
