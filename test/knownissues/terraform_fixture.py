"""Configuration fragments and checks that the Terraform scripts share."""


def format_tenant(name="acme"):
    return 'resource "fathom_tenant" "main" {\n name = "%s"\n}\n' % name


def format_subnet(name="main", prefix="10.0.0.0/24"):
    return 'resource "fathom_subnet" "main" {\n tenant = fathom_tenant.main.id\n name = "%s"\n prefix = "%s"\n}\n' % (name, prefix)


SUBNET_REFERENCE = "subnets = [fathom_subnet.main.name]\n"


def format_ports(port_count=2, attributes=SUBNET_REFERENCE):
    return ('resource "fathom_port" "vm" {\n count = %d\n tenant = fathom_tenant.main.id\n name = "vm-${count.index}"\n'
            ' host = "host-1"\n %s}\n' % (port_count, attributes))


def apply_configuration(cluster, configuration, check=True):
    cluster.write_terraform_configuration(configuration)
    result = cluster.run_tofu("apply", "-auto-approve", check=check)
    print(f"apply: exit {result.returncode}\n{result.stderr}")
    return result
