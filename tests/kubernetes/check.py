#!/usr/bin/env python3
"""Installs the chart on a real control plane, and runs its pods' commands as local processes.

    unshare --map-root-user --net --mount tests/kubernetes/check.py target/release/convoy

It needs helm, kubectl, etcd, kube-apiserver, kube-controller-manager, kube-scheduler and ip.
There is no kubelet, so this script stands in for it, and for DNS and the volumes.
"""

import base64
import contextlib
import json
import os
import re
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

CHART = Path(__file__).resolve().parents[2] / "deploy/helm/convoy"
CONVOY = Path(sys.argv[1]).resolve()
NODES, ZONE = 6, "topology.kubernetes.io/zone"
HOSTS = [f"convoy-{pod}.convoy-nodes.default.svc" for pod in range(NODES)]
URLS = ",".join(f"https://{host}:7700" for host in HOSTS)
stack = contextlib.ExitStack()


def run(command, **options):
    words = command.split() if isinstance(command, str) else command
    done = subprocess.run(words, text=True, capture_output=True, check=False, **options)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


def start(words):
    with open("log", "a") as log:
        process = subprocess.Popen(words, stdout=log, stderr=log)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def eventually(probe):
    deadline = time.time() + 120
    while True:
        try:
            value = probe()
            assert value, "waited in vain"
            return value
        except (AssertionError, OSError):
            if time.time() > deadline:
                print(Path("log").read_text()[-4000:], file=sys.stderr)
                raise
            time.sleep(0.5)


def create(kind, name, labels, spec):
    metadata = {"name": name, "labels": labels}
    body = {"apiVersion": "v1", "kind": kind, "metadata": metadata, "spec": spec}
    run("kubectl create -f -", input=json.dumps(body))


def start_control_plane():
    run(f"{CONVOY} keys --out signing")
    Path("tokens.csv").write_text("dummy,admin,1,system:masters\n")
    start(["etcd", "--unsafe-no-fsync"])
    key = "signing/hosts/localhost/node"
    flags = f"""--etcd-servers=http://127.0.0.1:2379 --cert-dir=api --token-auth-file=tokens.csv
        --service-account-key-file={key}.pem --service-account-signing-key-file={key}.key
        --service-account-issuer=test --advertise-address=192.0.2.1
        --feature-gates=PodTopologyLabelsAdmission=true
        --disable-admission-plugins=TaintNodesByCondition"""
    start(["kube-apiserver", *flags.split()])
    run(
        "kubectl config set-cluster it --server=https://127.0.0.1:6443 --insecure-skip-tls-verify"
    )
    run("kubectl config set-credentials it --token=dummy")
    run("kubectl config set-context it --cluster=it --user=it")
    run("kubectl config use-context it")
    restrict = (
        "kubectl label namespace default pod-security.kubernetes.io/enforce=restricted"
    )
    eventually(lambda: run(restrict))
    common = ["--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"]
    start(["kube-controller-manager", "--controllers=*,-nodelifecycle", *common])
    start(["kube-scheduler", *common])
    # Half of the machines are in one zone.
    for number, zone in enumerate("aaaaaabbbccc"):
        name, room = f"machine-{number}", {"cpu": "8", "memory": "32Gi", "pods": "10"}
        create("Node", name, {ZONE: zone, "kubernetes.io/hostname": name}, {})
        status = json.dumps({"status": {"capacity": room, "allocatable": room}})
        run(["kubectl", "patch", "node", name, "--subresource=status", "-p", status])
        volume = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"]}
        create(
            "PersistentVolume", name, {}, {**volume, "hostPath": {"path": "/unused"}}
        )


def scheduled_pods():
    pods = json.loads(run("kubectl get pods -o json"))["items"]
    return sum("nodeName" in pod["spec"] for pod in pods) == NODES + 1 and pods


def secret(name):
    data = json.loads(run(f"kubectl get secret {name} -o json"))["data"]
    return {key: base64.b64decode(value).decode() for key, value in data.items()}


def publish_keys():
    """Updates the Secret, and its volume as a kubelet does: by renaming one link."""
    make = "kubectl create secret generic convoy-keys --from-file keys/hosts/convoy.default.svc"
    run("kubectl apply -f -", input=run(f"{make} --dry-run=client -o yaml"))
    version = Path(tempfile.mkdtemp(prefix="..", dir="mount"))
    for name, text in secret("convoy-keys").items():
        (version / name).write_text(text)
        with contextlib.suppress(FileExistsError):
            os.symlink(f"..data/{name}", f"mount/{name}")
    os.symlink(version.name, "mount/..new")
    os.rename("mount/..new", "mount/..data")


def command(pod, container):
    fields = {
        "metadata.name": pod["metadata"]["name"],
        "spec.nodeName": pod["spec"]["nodeName"],
        f"metadata.labels['{ZONE}']": pod["metadata"]["labels"][ZONE],
    }
    env = {}
    for it in container["env"]:
        match it:
            case {"valueFrom": {"fieldRef": {"fieldPath": path}}}:
                env[it["name"]] = fields[path]
            case {"valueFrom": {"secretKeyRef": {"name": name, "key": key}}}:
                env[it["name"]] = secret(name)[key]
            case _:
                env[it["name"]] = it["value"]
    args = [
        re.sub(r"\$\((\w+)\)", lambda it: env[it[1]], arg) for arg in container["args"]
    ]
    words = [
        "env",
        *(f"{name}={value}" for name, value in env.items()),
        str(CONVOY),
        *args,
    ]
    data = pod["metadata"]["name"]
    return [
        it.replace("/etc/convoy/keys", "mount").replace("/var/lib/convoy", data)
        for it in words
    ]


def start_node(pods, number):
    listen = [f"--listen=127.0.1.{number}:7700", f"--peer-listen=127.0.1.{number}:7750"]
    return start(command(pods[number], pods[number]["spec"]["containers"][0]) + listen)


def main():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run it under unshare"
    os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
    os.environ.update(
        HOME=os.getcwd(), KUBECONFIG=os.path.abspath("kubeconfig"), no_proxy="*"
    )
    run("ip link set lo up")
    lines = [f"127.0.1.{number} {host}\n" for number, host in enumerate(HOSTS)]
    Path("hosts").write_text("".join(["127.0.0.1 localhost\n", *lines]))
    run("mount --bind hosts /etc/hosts")
    os.mkdir("mount")
    start_control_plane()

    run(f"{CONVOY} keys convoy.default.svc,{','.join(HOSTS)}")
    publish_keys()
    run("kubectl create secret generic convoy-admin --from-file keys/tokens/admin")
    run(
        f"helm install convoy {CHART} --set image=convoy,nodes={NODES},init=true,copies=5"
    )
    pods = eventually(scheduled_pods)
    nodes = [start_node(pods, number) for number in range(NODES)]
    job = pods[NODES]
    for container in job["spec"]["initContainers"] + job["spec"]["containers"]:
        eventually(lambda it=container: [run(command(job, it))])

    token = Path("keys/tokens/admin").read_text()
    ask = f"{CONVOY} status --url {URLS} --ca keys/ca.pem --token {token} --json --wait 120"
    status = json.loads(run(ask))
    assert [(it["nodes"], it["loss_would_stop"]) for it in status["zones"]] == [
        (2, [])
    ] * 3
    assert {len(it["current"]) for it in status["replicas"]} == {5}
    trust = ssl.create_default_context(cafile="keys/ca.pem")
    for probe in ["startupProbe", "livenessProbe", "readinessProbe"]:
        path = pods[0]["spec"]["containers"][0][probe]["httpGet"]["path"]
        urllib.request.urlopen(f"https://{HOSTS[0]}:7700{path}", context=trust).close()

    run(f"{CONVOY} keys --renew")
    publish_keys()
    renewed = Path("mount/node.pem").read_text()
    for port in [7700, 7750]:
        eventually(
            lambda port=port: ssl.get_server_certificate((HOSTS[0], port)) == renewed
        )
    nodes[1].terminate()
    nodes[1].wait()
    start_node(pods, 1)
    run(ask)

    run(f"helm upgrade convoy {CHART} --reuse-values")
    assert "kind: Job" not in run("helm get manifest convoy")

    run(f"kubectl label nodes --all {ZONE}-")
    run(f"helm upgrade convoy {CHART} --reuse-values --set nodes={NODES + 1}")
    machine = f"kubectl get pod convoy-{NODES} -o jsonpath={{.spec.nodeName}}"
    eventually(lambda: run(machine))
    print("passed")


with stack:
    main()
