"""Starts a Kubernetes API server and its StatefulSet controller from the programs of scripts/install-test-kubernetes."""

import json
import os
import subprocess
from pathlib import Path

from harness.scenario import HOST, HarnessError, poll_until, wait_until

BIN_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "keelson/test-kubernetes/bin"
TOKENS = "admin,admin,1,system:masters\ncontroller,system:kube-controller-manager,2,system:masters\n"


class KubernetesServer:
    """No container runs: a pod is ready unless unready_pods has its name and image."""

    def __init__(self, environment):
        self.directory, self.unready_pods = environment.directory, set()
        self.chart_directory = Path(os.environ["KEELSON"]).resolve().parents[1] / "helm/keelson"
        client_url, peer_url, server_url = (f"{scheme}://{HOST}:{environment.allocate_port()}" for scheme in ("http", "http", "https"))
        environment.start_process("etcd", [
            BIN_DIRECTORY / "etcd", f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}", f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}", f"--initial-cluster=default={peer_url}"])
        (self.directory / "tokens.csv").write_text(TOKENS)
        for user in ("admin", "controller"):
            (self.directory / user).write_text(f"""
clusters: [{{name: test, cluster: {{server: "{server_url}", certificate-authority: apiserver.crt}}}}]
users: [{{name: test, user: {{token: {user}}}}}]
contexts: [{{name: test, context: {{cluster: test, user: test}}}}]
current-context: test
""")
        environment.run_command("openssl", "genrsa", "-out", "accounts.key", 2048)
        environment.start_process("kube-apiserver", [
            BIN_DIRECTORY / "kube-apiserver", f"--etcd-servers={client_url}", f"--bind-address={HOST}", f"--advertise-address={HOST}",
            f"--secure-port={server_url.rpartition(':')[2]}", "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24",
            "--cert-dir=.", "--authorization-mode=RBAC", "--token-auth-file=tokens.csv", "--service-account-issuer=test",
            "--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key"])
        wait_until(lambda: self.run_client("kubectl", "get", "namespace", "default", check=False).returncode == 0, "the API server", 120, 1)
        environment.start_process("kube-controller-manager", [
            BIN_DIRECTORY / "kube-controller-manager", "--kubeconfig=controller", "--secure-port=0", "--leader-elect=false",
            "--controllers=statefulset,serviceaccount,clusterrole-aggregation,garbagecollector"])

    def run_client(self, program, *arguments, user="admin", check=True):
        result = subprocess.run([BIN_DIRECTORY / program, *arguments], env={"KUBECONFIG": str(self.directory / user), "HOME": str(self.directory)},
                                capture_output=True, text=True, timeout=120)
        if check and result.returncode:
            raise HarnessError(f"{program} exited with {result.returncode}: {result.stderr[-800:]}")
        return result

    def install_chart(self, values, **options):
        return self.run_client("helm", "upgrade", "--install", "keelson", self.chart_directory, f"--set=storage=s3://bucket/keelson,{values}", **options)

    def update_pods(self):
        """Sets the readiness of each master's pod, and returns their images, or None for a pod whose readiness has changed."""
        images = []
        for pod in json.loads(self.run_client("kubectl", "get", "pods", "--output=json").stdout)["items"]:
            name, image = pod["metadata"]["name"], pod["spec"]["containers"][0]["image"]
            status = str((name, image) not in self.unready_pods)
            is_current = any(condition["status"] == status for condition in pod["status"].get("conditions", []))
            if not is_current:
                patch = json.dumps({"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": status}]}})
                self.run_client("kubectl", "patch", "pod", name, "--subresource=status", f"--patch={patch}", check=False)
            images.append(image if is_current else None)
        return images

    def poll_images(self, expected_images, timeout_seconds):
        """Returns the masters' images once they are expected_images, or after timeout_seconds."""
        poll_until(lambda: self.update_pods() == expected_images, timeout_seconds, 0.3)
        return self.update_pods()

    def wait_for_images(self, expected_images):
        wait_until(lambda: self.update_pods() == expected_images, f"the images {expected_images}", 90, 0.3)
