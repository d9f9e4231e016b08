"""A real Kubernetes on the sites' game hosts: its control plane, and containerd and a kubelet on each."""

import json
import ssl
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from machines import BUILD, OUTSIDE, PROGRAM, SITES, Machine, until

PACKAGING = Path(__file__).parents[2] / "packaging"
GAME_IMAGE = "localhost/game:1"
PAUSE_IMAGE = "localhost/pause:1"
TOKEN = "test"
Object = dict[str, Any]

# A kubelet insists on these, and would set them for the whole machine. It is shown files that have them.
KUBELETS_SYSCTLS = {
    "kernel/keys/root_maxbytes": 25_000_000,
    "kernel/keys/root_maxkeys": 1_000_000,
    "kernel/panic": 10,
    "kernel/panic_on_oops": 1,
    "vm/overcommit_memory": 1,
    "vm/panic_on_oom": 0,
}

# Pods get no cgroups of their own, so that the tests need no delegated controller.
KUBELET = {
    "apiVersion": "kubelet.config.k8s.io/v1beta1",
    "kind": "KubeletConfiguration",
    "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}},
    "authorization": {"mode": "AlwaysAllow"},
    "cgroupsPerQOS": False,
    "enforceNodeAllocatable": [],
    "evictionHard": {"nodefs.available": "0%"},
    "failSwapOn": False,
    "imageGCHighThresholdPercent": 100,
    "localStorageCapacityIsolation": False,
    "oomScoreAdj": 0,
    "resolvConf": "",
}

CONTAINERD = f"""version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "{PAUSE_IMAGE}"
disable_apparmor = true
disable_cgroup = true
restrict_oom_score_adj = true
cni = {{ bin_dir = "/usr/lib/cni", conf_dir = "/run/cni" }}
"""

BOOT = """hostname {name}
for folder in /dev/shm /opt /run /usr/libexec /var/lib /var/log; do mount -t tmpfs tmpfs $folder; done
mkdir /run/cni /var/log/pods pods; cp pods.conflist /run/cni; mount --bind pods /var/log/pods
mount --make-rshared /
{sysctls}
containerd --config containerd.toml &>containerd.log &
until ctr version &>/dev/null; do sleep 0.1; done
for image in {images}/*.tar; do ctr --namespace k8s.io images import $image; done
exec nice kubelet --config kubelet.json --kubeconfig {kubeconfig} --node-ip {address}
"""

API_SERVER = """exec nice kube-apiserver --etcd-servers=http://127.0.0.1:2379 --secure-port=443 \
    --tls-cert-file=cert.pem --tls-private-key-file=key.pem --token-auth-file=tokens \
    --service-account-issuer=https://kubernetes --service-account-key-file=cert.pem \
    --service-account-signing-key-file=key.pem --service-cluster-ip-range=10.9.0.48/28 \
    --authorization-mode=RBAC --kubelet-preferred-address-types=InternalIP"""


def build_images(machine: Machine) -> None:
    """Leaves them in the machine's folder. It takes no engine and no registry."""
    version = machine.run(f"{PROGRAM} --version").split()[1]
    machine.run(f"""{PACKAGING}/container/make-context {PROGRAM} /run/agent-image
        install -D {BUILD}/tests/kubernetes/kubernetes_game /run/game-image/game
        cp -r /run/game-image /run/pause-image""")
    for name, command in (("game", ["/game"]), ("pause", ["/game", "pause"])):
        recipe = f"FROM scratch\nCOPY game /\nENTRYPOINT {json.dumps(command)}\n"
        Path(f"/run/{name}-image/Containerfile").write_text(recipe)
    for name, tag in (
        ("agent", f"localhost/flowfabric:{version}"),
        ("game", GAME_IMAGE),
        ("pause", PAUSE_IMAGE),
    ):
        machine.run(f"""buildah --root /run/images --runroot /run/buildah --storage-driver vfs \
            build --isolation chroot --tag docker-archive:{name}.tar:{tag} /run/{name}-image""")


class Cluster:
    def __init__(self, folder: Path, hosts: dict[str, Machine]) -> None:
        # It has the first address of the services' range, so pods reach it with no kube-proxy.
        self.control = control = Machine("control", folder, OUTSIDE, 49)
        self.kubeconfig = control.folder / "kubeconfig"
        self.write_credentials()
        control.start("etcd", "exec nice etcd --data-dir=/run/kubernetes-etcd")
        self.start_api_server()
        build_images(control)
        self.wait_for_api_server()
        options = f"--kubeconfig={self.kubeconfig} --leader-elect=false --secure-port=0"
        keys = "--root-ca-file=cert.pem --service-account-private-key-file=key.pem"
        control.start("controller-manager", f"exec nice kube-controller-manager {options} {keys}")
        self.scheduler = control.start("scheduler", f"exec nice kube-scheduler {options}")
        self.kubelets = {site: self.join(site, host) for site, host in hosts.items()}
        until(lambda: sum(map(is_ready, self.list("nodes"))) == len(hosts), "the nodes are ready", 120)
        until(lambda: self.list("namespaces/default/serviceaccounts"), "pods can be made")
        control.run("rm *.tar")

    def write_credentials(self) -> None:
        self.control.run(f"""echo {TOKEN},admin,1,system:masters >tokens
            openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=kubernetes \
                -addext subjectAltName=IP:{self.control.address}""")
        server = f"https://{self.control.address}"
        self.kubectl(f"config set-cluster test --server={server} --certificate-authority=cert.pem")
        self.kubectl(f"config set-credentials admin --token={TOKEN}")
        self.kubectl("config set-context test --cluster=test --user=admin")
        self.kubectl("config use-context test")
        trust = ssl.create_default_context(cafile=self.control.folder / "cert.pem")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        self.opener = urllib.request.build_opener(*handlers)
        self.opener.addheaders = [("Authorization", f"Bearer {TOKEN}")]

    def start_api_server(self) -> None:
        self.api_server = self.control.start("api-server", API_SERVER)

    def wait_for_api_server(self) -> None:
        def answers() -> bool:
            try:
                return self.read("readyz") == b"ok"
            except OSError:
                return False

        until(answers, "the API server is ready", 120)

    def join(self, site: str, host: Machine) -> int:
        """Returns the kubelet's process."""
        addresses = {"type": "host-local", "subnet": f"10.244.{SITES[site]}.0/24"}
        plugins = [
            {"type": "bridge", "bridge": "cni0", "isDefaultGateway": True, "ipMasq": True, "ipam": addresses},
            {"type": "portmap", "capabilities": {"portMappings": True}},
        ]
        sysctls = "\n".join(
            f"file=$(mktemp -p /run); echo {value} >$file; mount --bind $file /proc/sys/{name}"
            for name, value in KUBELETS_SYSCTLS.items()
        )
        places = {"images": self.control.folder, "kubeconfig": self.kubeconfig}
        files = {
            "pods.conflist": json.dumps({"cniVersion": "1.0.0", "name": "pods", "plugins": plugins}),
            "containerd.toml": CONTAINERD,
            "kubelet.json": json.dumps(KUBELET),
            "boot": BOOT.format(name=host.name, address=host.address, sysctls=sysctls, **places),
        }
        for name, text in files.items():
            (host.folder / name).write_text(text)
        return host.start("kubelet", "exec unshare --mount --uts bash -e boot").pid

    def kubectl(self, words: str, text: str = "") -> str:
        return self.control.run(
            f"kubectl --kubeconfig {self.kubeconfig} --cache-dir /run/kubectl {words}", text
        )

    def apply(self, *objects: Object) -> None:
        self.kubectl(
            "create --validate=false -f -", json.dumps({"apiVersion": "v1", "kind": "List", "items": objects})
        )

    def read(self, path: str) -> bytes:
        url = f"https://{self.control.address}/{path}"
        return self.control.inside(lambda: bytes(self.opener.open(url, timeout=30).read()))

    def try_patch(self, path: str, changes: Object, token: str) -> str:
        """Returns why it would be refused. It changes nothing."""
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/merge-patch+json"}
        url = f"https://{self.control.address}/{path}?dryRun=All"
        request = urllib.request.Request(url, json.dumps(changes).encode(), headers, method="PATCH")
        try:
            self.control.inside(lambda: self.opener.open(request, timeout=30).close())
        except urllib.error.HTTPError as error:
            return str(json.load(error)["message"])
        return ""

    def get(self, path: str) -> Object:
        return dict(json.loads(self.read(path)))

    def list(self, path: str) -> list[Object]:
        return [*self.get(f"api/v1/{path}")["items"]]


def is_ready(node_or_pod: Object) -> bool:
    conditions = node_or_pod["status"].get("conditions", [])
    return any((one["type"], one["status"]) == ("Ready", "True") for one in conditions)
