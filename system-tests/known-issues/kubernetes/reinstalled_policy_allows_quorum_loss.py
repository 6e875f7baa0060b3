"""probes-1: after `helm uninstall` and a new installation, the admission policy lets a rollout replace a master that the quorum needs.

The control run installs the chart once.
"""

import time

from harness.kubernetes import KubernetesServer
from harness.scenario import run_scenario


def check_behavior(environment, is_control):
    server = KubernetesServer(environment)
    if not is_control:
        server.install_chart("image=earlier")
        server.wait_for_images(["earlier"] * 3)
        # The API server reloads its policies once a second.
        time.sleep(4)
        server.run_client("helm", "uninstall", "keelson")
        server.wait_for_images([])
        time.sleep(4)
    server.install_chart("image=earlier")
    server.unready_pods = {("keelson-master-0", "earlier")}
    server.wait_for_images(["earlier"] * 3)
    time.sleep(4)
    server.run_client("kubectl", "set", "image", "statefulset/keelson-master", "master=later")
    images = server.poll_images(["later"] * 3, 10)
    return images[1:] == ["earlier"] * 2, "masters 1 and 2 keep the image earlier while master 0 is not ready", images


run_scenario(check_behavior)
