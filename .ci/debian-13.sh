# shellcheck shell=bash
# A Debian 13 root directory, for programs that Debian 12 lacks. Set `root` to its absolute path before you source this file.
: "${root:?}"

# It also sees the checkout, at the same path. The mounts end with the command.
run_in_root() {
  mkdir -p "$root$PWD"
  # shellcheck disable=SC2016
  unshare --mount sh -c 'mount -t proc proc "$0/proc" && mount --bind "$PWD" "$0$PWD" && exec chroot "$0" "$@"' "$root" \
    env PATH=/usr/bin:/usr/sbin "$@"
}

install_root() {
  [ ! -e "$root/installed" ] || return 0
  rm -rf --one-file-system "$root"
  unshare --mount debootstrap --variant=minbase trixie "$root" >/dev/null
  run_in_root apt-get update -qq
  run_in_root apt-get install -y -qq --no-install-recommends "$@" >/dev/null
  run_in_root apt-get clean
  touch "$root/installed"
}

# Starts a cluster with one household, until the script exits. Sets `scratch`, and `directory` to its path inside the root.
start_cluster() {
  scratch=$(mktemp -d "$root/tmp/test.XXXXXX")
  # shellcheck disable=SC2034
  directory=${scratch#"$root"}
  homestate cluster up --dir "$scratch/cluster" >/dev/null &
  cluster_pid=$!
  trap 'kill $cluster_pid; wait; rm -rf "$scratch"' EXIT
  until [ -e "$scratch/cluster/cluster.json" ]; do
    kill -0 $cluster_pid
    sleep 0.1
  done
  household=$(homestate household create --cluster "$scratch/cluster" --name test --json | jq -r .household)
}

create_invite() {
  homestate household invite --cluster "$scratch/cluster" --household "$household" --member gisela --role owner
}
