"""A Keelson cluster whose connections to the masters pass through proxies that can stop forwarding."""

import contextlib
import socket
import threading

from cluster_support import HOST, Cluster


class LinkProxy:
    """Forwards TCP connections to target_port while is_connected is set."""

    def __init__(self, environment, target_port):
        self.port, self.target_port, self.is_connected = environment.allocate_port(), target_port, threading.Event()
        self.is_connected.set()
        self.listener = socket.create_server((HOST, self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection((HOST, self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, destination), daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.is_connected.wait()
                destination.sendall(data)
        self.is_connected.wait()
        for endpoint in (source, destination):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)
        source.close()


class ProxiedCluster(Cluster):
    def __init__(self, *arguments, **options):
        self.links = {}
        super().__init__(*arguments, **options)

    def get_master_port(self, node_id, master_id):
        """Only workers use proxies, because the masters replicate their own addresses."""
        if node_id in self.master_ids:
            return self.nodes[master_id].port
        if (node_id, master_id) not in self.links:
            self.links[node_id, master_id] = LinkProxy(self.environment, self.nodes[master_id].port)
        return self.links[node_id, master_id].port

    def set_connected(self, node_id, is_connected):
        for node_ids, link in self.links.items():
            if node_id in node_ids:
                (link.is_connected.set if is_connected else link.is_connected.clear)()
