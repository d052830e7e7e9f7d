"""Prints the containers of deploy/ as JSON, for tests that run their commands as plain processes.

usage: containers.py compose|kubernetes

A container's `files` maps each mounted path to a file that `make-secrets` writes, or to `cluster.toml`.
"""

import json
import sys
from pathlib import Path

import yaml

DEPLOY = Path(__file__).parents[2] / "deploy"


def compose():
    project = yaml.safe_load((DEPLOY / "compose.yaml").read_text())

    def container(name, service):
        files = {config["target"]: "cluster.toml" for config in service["configs"]}
        for secret in service["secrets"]:
            source, target = (secret, secret) if isinstance(secret, str) else (secret["source"], secret["target"])
            files[f"/run/secrets/{target}"] = Path(project["secrets"][source]["file"]).name
        volumes = [volume.split(":")[1] for volume in service.get("volumes", [])]
        return dict(name=name, args=service["command"], env=service["environment"], files=files, volumes=volumes)

    containers = [container(*item) for item in project["services"].items()]
    return (DEPLOY / project["configs"]["cluster"]["file"]).read_text(), "", containers


def kubernetes():
    paths = sorted((DEPLOY / "kubernetes").glob("*.yaml")) + [DEPLOY / "kubernetes-init.yaml"]
    objects = [item for path in paths for item in yaml.safe_load_all(path.read_text())]
    [config], [service] = ([it for it in objects if it["kind"] == kind] for kind in ("ConfigMap", "Service"))

    def container(name, workload):
        pod = workload["spec"]["template"]["spec"]
        [spec] = pod["containers"]
        mounts = {mount["name"]: mount["mountPath"] for mount in spec["volumeMounts"]}
        # The secrets that docs/operations/containers.md creates.
        secrets = {
            "shared": ["password", "admin-password", "ca.pem"],
            workload["metadata"]["name"]: [f"{name}.pem", f"{name}.key"],
        }
        files = {}
        for volume in pod["volumes"]:
            names = [source["secret"]["name"] for source in volume.get("projected", {}).get("sources", [])]
            names += [volume["secret"]["secretName"]] if "secret" in volume else []
            keys = [key for secret in names for key in secrets[secret]]
            keys += config["data"] if volume.get("configMap") == {"name": config["metadata"]["name"]} else []
            files |= {f"{mounts[volume['name']]}/{key}": key for key in keys}
        claims = workload["spec"].get("volumeClaimTemplates", [])
        volumes = [mounts[claim["metadata"]["name"]] for claim in claims]
        env = {it["name"]: it.get("value", name).replace("$(POD)", name) for it in spec["env"]}
        args = [arg.replace("$(POD)", name) for arg in spec["args"]]
        return dict(name=name, args=args, env=env, files=files, volumes=volumes)

    containers = [container(it["metadata"]["name"] + "-0", it) for it in objects if it["kind"] == "StatefulSet"]
    containers += [container("init", it) for it in objects if it["kind"] == "Job"]
    suffix = ".{name}.{namespace}.svc.cluster.local".format(**service["metadata"])
    return config["data"]["cluster.toml"], suffix, containers


cluster_file, suffix, [*nodes, init] = {"compose": compose, "kubernetes": kubernetes}[sys.argv[1]]()
json.dump(dict(cluster_file=cluster_file, suffix=suffix, nodes=nodes, init=init), sys.stdout)
