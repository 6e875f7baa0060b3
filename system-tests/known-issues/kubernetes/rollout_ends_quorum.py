"""runbooks-5: a rollout that `helm upgrade` has not checked replaces a master that the quorum needs.

The control run starts no rollout.
"""

from harness.kubernetes import KubernetesServer
from harness.scenario import run_scenario


def check_behavior(environment, is_control):
    server = KubernetesServer(environment)
    server.install_chart("image=earlier")
    server.unready_pods = {("keelson-master-0", "earlier")}
    server.wait_for_images(["earlier"] * 3)
    if not is_control:
        server.run_client("kubectl", "set", "image", "statefulset/keelson-master", "master=later")
    images = server.poll_images(["later"] * 3, 10)
    return images[1:] == ["earlier"] * 2, "masters 1 and 2 keep the image earlier while master 0 is not ready", images


run_scenario(check_behavior)
