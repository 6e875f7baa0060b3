"""probes-2: a user with the role admin in the release's namespace cannot install or upgrade the chart with its default values.

The control run sets masters.admissionPolicy=false.
"""

from harness.kubernetes import KubernetesServer
from harness.scenario import run_scenario, wait_until


def check_behavior(environment, is_control):
    server = KubernetesServer(environment)
    server.run_client("kubectl", "create", "rolebinding", "tenant", "--clusterrole=admin", "--user=tenant")
    wait_until(lambda: server.run_client("kubectl", "auth", "can-i", "create", "statefulsets", user="tenant", check=False).returncode == 0,
               "the role binding", 90, 1)
    result = server.install_chart("image=first" + (",masters.admissionPolicy=false" if is_control else ""), user="tenant", check=False)
    return result.returncode == 0, "exit status 0", f"exit status {result.returncode} {result.stderr}"


run_scenario(check_behavior)
