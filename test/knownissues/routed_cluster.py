"""Shared fixture: a cluster deployed as in docs/operations.md, on a routed IPv4 or IPv6 underlay of veth devices.

The script's own network namespace is the router, and runs three controllers and two frontends. Each gateway and each
host has its own network namespace, whose device `uplink` leads to the router. See guest_cluster.py for the rest.
"""
import json
import os
import signal
import subprocess

import guest_cluster
from guest_cluster import Guest, run_command, wait_until


class Daemon:
    """One Fathom process. machine is None for the router's namespace."""

    def __init__(self, cluster, name, arguments, machine=None, command_prefix=()):
        self.cluster, self.name, self.machine = cluster, name, machine
        self.log_path = cluster.get_path(name + ".log")
        namespace_prefix = ["nsenter", "--net=/run/netns/" + machine.namespace] if machine else []
        self.command = [*namespace_prefix, *command_prefix, cluster.program, *arguments.split()]
        self.start_process()

    def start_process(self):
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def stop_process(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait()

    def read_log(self):
        with open(self.log_path) as log:
            return log.read()


class Machine(Guest):
    """A network namespace on its own underlay subnet. router_device is the router's end of its link."""

    def __init__(self, cluster, name):
        super().__init__(name)
        cluster.machine_count += 1
        self.index = cluster.machine_count
        self.router_device = f"link{self.index}"
        self.router_address, self.address = cluster.get_address(self.index, 1), cluster.get_address(self.index, 2)
        self.address_suffix = "/64 nodad" if cluster.is_ipv6 else "/24"
        mtu = cluster.underlay_mtu
        for arguments in (
                f"link add {self.router_device} mtu {mtu} type veth peer name uplink mtu {mtu} netns {self.namespace}",
                f"address add {self.router_address}{self.address_suffix} dev {self.router_device}",
                f"link set {self.router_device} up"):
            run_command("ip", *arguments.split())
        self.run_program("sysctl", "-w", "net.ipv6.conf.uplink.accept_dad=0", "net.ipv6.conf.all.keep_addr_on_down=1")
        self.run_ip(f"address add {self.address}{self.address_suffix} dev uplink")
        self.enable_uplink()

    def enable_uplink(self):
        self.run_ip("link set uplink up")
        self.run_ip(f"route replace default via {self.router_address}")


class Host(Daemon):
    def __init__(self, cluster, name, options="", command_prefix=()):
        machine = Machine(cluster, name)
        credentials, self.socket_path = cluster.get_path(name), cluster.get_path(name + ".sock")
        cluster.run_fathom(f"host enroll {name} --underlay-address {format_endpoint(machine.address, 6081)} "
                           f"--credentials {credentials}")
        super().__init__(cluster, name, f"agent --credentials {credentials} --data-dir {credentials}-data "
                         f"--socket {self.socket_path} {options}", machine, command_prefix)
        self.wait_for_session()

    def wait_for_session(self):
        wait_until(lambda: '"synchronized": true' in self.run_local("agent status -o json", check=False).stdout,
                   self.name + " to synchronize")

    def run_local(self, arguments, check=True):
        return self.cluster.run_fathom(f"{arguments} --socket {self.socket_path}", check=check)

    def get_status(self):
        return json.loads(self.run_local("agent status -o json").stdout)

    def describe_port(self, port_id):
        return self.run_local(f"agent port {port_id}").stdout


def format_endpoint(address, port):
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


class RoutedCluster(guest_cluster.Cluster):
    def __init__(self, directory, options):
        self.directory = directory
        self.program = os.path.join(os.environ["FATHOM_BIN"], "fathom")
        self.is_ipv6, self.underlay_mtu = options.get("is_ipv6", False), options.get("underlay_mtu", 1500)
        self.machine_count = 0
        run_command("sysctl", "-w", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1",
                    "net.ipv6.conf.default.accept_dad=0")
        addresses = [self.get_address(0, index) for index in range(1, 6)]
        for address in addresses:
            run_command("ip", "address", "add", address, "dev", "lo")
        members = ",".join(f"controller-{index}={format_endpoint(addresses[index], 7440)}" for index in range(3))
        self.run_fathom(f"cluster init --dir {self.get_path('pki')} --controller {members} --tenant-shards 2 "
                        f"--underlay-mtu {self.underlay_mtu}")
        os.environ["FATHOM_CONFIG"] = self.get_path("pki/client.yaml")
        os.environ["XDG_CACHE_HOME"] = self.get_path("cache")
        self.feed_endpoints = ",".join(format_endpoint(address, 7442) for address in addresses[:3])
        self.controllers = [self.start_controller(f"controller-{index}", addresses[index]) for index in range(3)]
        wait_until(lambda: self.run_fathom("tenant list", check=False).returncode == 0, "the controllers", 60)
        self.frontends = [self.start_frontend(f"frontend-{index}", addresses[index], options.get("frontend_options", ""))
                          for index in (3, 4)]
        self.gateways = [self.start_gateway(f"gateway-{index}", options.get("gateway_options", ""))
                         for index in range(options.get("gateway_count", 2))]
        wait_until(lambda: all('"ready"' in gateway.read_log() for gateway in self.gateways), "the gateways")
        wait_until(lambda: len(self.run_json("status")["frontends"]) == 2, "the frontends")

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def get_address(self, subnet_index, index):
        return f"2001:db8:{subnet_index + 1}::{index}" if self.is_ipv6 else f"198.18.{subnet_index}.{index}"

    def start_controller(self, name, address):
        return Daemon(self, name, f"controller --credentials {self.get_path('pki/' + name)} "
                      f"--data-dir {self.get_path(name)} --api-address {format_endpoint(address, 7440)} "
                      f"--peer-address {format_endpoint(address, 7441)} --feed-address {format_endpoint(address, 7442)}")

    def issue_certificate(self, role, name):
        """Returns the arguments that all daemons of role have."""
        self.run_fathom(f"certificate issue {role} {name} --credentials {self.get_path(name)}")
        return f"{role} --credentials {self.get_path(name)} --controllers {self.feed_endpoints}"

    def start_frontend(self, name, address, options):
        return Daemon(self, name, f"{self.issue_certificate('frontend', name)} {options} "
                      f"--session-address {format_endpoint(address, 7450)} --feed-address {format_endpoint(address, 7452)}")

    def start_gateway(self, name, options):
        machine = Machine(self, name)
        return Daemon(self, name, f"{self.issue_certificate('gateway', name)} {options} "
                      f"--underlay-address {format_endpoint(machine.address, 6081)}", machine)

    def add_host(self, name, options="", command_prefix=()):
        return Host(self, name, options, command_prefix)


def run_check(check, **options):
    """guest_cluster.run_check with a RoutedCluster.

    options: is_ipv6, underlay_mtu, gateway_count, gateway_options, frontend_options.
    """
    guest_cluster.Cluster = RoutedCluster
    guest_cluster.run_check(check, options)
