"""Runs the StatefulSet's arguments, environment, mounts and probes as processes, with the image's entry point."""

import json
import re
import shutil
from typing import Any

import tomllib
import yaml
from deployment import DEPLOY_DIRECTORY, NODE_IDS, TIMEOUT_S, Deployment, wait_until

MANIFEST = yaml.safe_load_all((DEPLOY_DIRECTORY / "kubernetes.yaml").read_text())
RESOURCES = {(resource["kind"], resource["metadata"]["name"]): resource for resource in MANIFEST}
POD = RESOURCES["StatefulSet", "homestate"]["spec"]["template"]["spec"]
(CONTAINER,) = POD["containers"]
DOCKERFILE = (DEPLOY_DIRECTORY / "Dockerfile").read_text()
PORTS = {port["name"]: port["containerPort"] for port in CONTAINER["ports"]}


def start_pod(deployment: Deployment, node: int, zone: str) -> None:
    """The pod's mounts are under a directory of its own, and it listens on its own loopback address."""
    name = f"homestate-{node - 1}"
    root = deployment.directory / name
    fields = {"metadata.name": name, "metadata.labels['topology.kubernetes.io/zone']": zone}
    environment = {item["name"]: fields[item["valueFrom"]["fieldRef"]["fieldPath"]] for item in CONTAINER["env"]}

    def expand_variables(text: str) -> str:
        return re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], text)

    volumes = {volume["name"]: volume for volume in POD["volumes"]}
    for mount in CONTAINER["volumeMounts"]:
        path, volume = root / mount["mountPath"].lstrip("/"), volumes.get(mount["name"], {})
        if "secret" in volume:
            path.parent.mkdir(parents=True, exist_ok=True)
            secrets = {f"homestate-{other - 1}": deployment.write_join_secret(other) for other in NODE_IDS}
            shutil.copy(secrets[expand_variables(mount["subPathExpr"])], path)
            continue
        path.mkdir(parents=True, exist_ok=True)
        if "configMap" in volume:
            for file_name, text in RESOURCES["ConfigMap", volume["configMap"]["name"]]["data"].items():
                (path / file_name).write_text(f'listen_ip = "{deployment.get_host(node)}"\n{text}')
    entry_point = json.loads(re.search(r"^ENTRYPOINT (.*)", DOCKERFILE, re.MULTILINE)[1])
    arguments = [expand_variables(argument).replace("=/", f"={root}/") for argument in CONTAINER["args"]]
    deployment.start_process(name, entry_point + arguments, environment)
    wait_until(lambda: run_probe(deployment, node, "startupProbe"))


def run_probe(deployment: Deployment, node: int, kind: str) -> bool:
    request: dict[str, Any] = CONTAINER[kind]["httpGet"]
    assert (request["scheme"], PORTS[request["port"]]) == ("HTTPS", 7401)
    return deployment.probe_node(node, request["path"]) == 200


def test_pods_bootstrap_take_their_zones_and_roll_without_losing_a_write(deployment: Deployment) -> None:
    deployment.init_cluster()
    # The last pod has no zone label, as before Kubernetes 1.35.
    zones = {1: "west-a", 2: "west-b", 3: ""}
    for node, zone in zones.items():
        start_pod(deployment, node, zone)
        assert run_probe(deployment, node, "livenessProbe") and not run_probe(deployment, node, "readinessProbe")
    deployment.run_command("cluster", "bootstrap")
    wait_until(lambda: all(run_probe(deployment, node, "readinessProbe") for node in NODE_IDS))

    def list_zones() -> list[str]:
        return [node["zone"] for node in deployment.run_command("cluster", "status")["nodes"]]

    wait_until(lambda: list_zones() == ["west-a", "west-b", "zone-3"])
    household = deployment.create_household()
    phone, laptop = deployment.join_device("phone", household), deployment.join_device("laptop", household)
    # Each volume is lost in turn, and only the readiness probe holds the update back.
    for node in reversed(NODE_IDS):
        process = deployment.processes[f"homestate-{node - 1}"]
        process.terminate()
        wait_until(lambda node=node: not run_probe(deployment, node, "readinessProbe"))
        assert process.wait(TIMEOUT_S) == 0
        deployment.upload_value(phone, f"note/{node}", "written during the update")
        shutil.rmtree(deployment.directory / f"homestate-{node - 1}")
        start_pod(deployment, node, zones[node])
        wait_until(lambda node=node: run_probe(deployment, node, "readinessProbe"))
        assert deployment.run_command("cluster", "status")["nodes"][node - 1]["replica_count"] == 3
    assert list(deployment.download_values(laptop)) == ["note/1", "note/2", "note/3"]
    assert list_zones() == ["west-a", "west-b", "zone-3"]


def test_manifest_agrees_with_the_image_and_the_release() -> None:
    version = tomllib.loads((DEPLOY_DIRECTORY.parent / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    assert CONTAINER["image"] == f"homestate:{version}" and CONTAINER["image"] in DOCKERFILE
    assert "USER {runAsUser}:{runAsGroup}\n".format(**POD["securityContext"]) in DOCKERFILE
    labels = RESOURCES["StatefulSet", "homestate"]["spec"]["template"]["metadata"]["labels"]
    assert RESOURCES["PodDisruptionBudget", "homestate"]["spec"]["selector"]["matchLabels"] == labels
    for service in [resource["spec"] for (kind, _), resource in RESOURCES.items() if kind == "Service"]:
        assert service["selector"] == labels
        assert all(port.get("targetPort") in PORTS or port["port"] in PORTS.values() for port in service["ports"])
