"""probes-1: after one upgrade with masters.allowQuorumLoss=true, the admission policy refuses every rollout of three ready masters.

The control run repairs the master instead, so the policy is never deleted.
"""

import time

from harness.kubernetes import KubernetesServer
from harness.scenario import run_scenario


def check_behavior(environment, is_control):
    server = KubernetesServer(environment)
    server.install_chart("image=first")
    server.unready_pods = {("keelson-master-0", "first")}
    server.wait_for_images(["first"] * 3)
    # The API server reloads its policies once a second.
    time.sleep(4)
    if is_control:
        server.unready_pods = set()
        server.wait_for_images(["first"] * 3)
    else:
        server.install_chart("image=first,masters.allowQuorumLoss=true")
        time.sleep(4)
    server.install_chart(f"image=second,masters.allowQuorumLoss={str(not is_control).lower()}")
    server.wait_for_images(["second"] * 3)
    server.install_chart("image=second")
    time.sleep(4)
    server.install_chart("image=third")
    images = server.poll_images(["third"] * 3, 20)
    return images == ["third"] * 3, ["third"] * 3, images


run_scenario(check_behavior)
