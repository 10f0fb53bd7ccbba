resource "fathom_tenant" "acme" {
  name                = "acme"
  max_ports           = 500
  delete_default_rule = true
}

resource "fathom_subnet" "main" {
  tenant        = fathom_tenant.acme.id
  name          = "main"
  prefix        = "10.0.0.0/24"
  dns_servers   = ["10.0.0.53"]
  search_domain = "corp.example"
}

resource "fathom_port" "web" {
  tenant        = fathom_tenant.acme.id
  name          = "web"
  host          = "host-1"
  subnets       = [fathom_subnet.main.name]
  tags          = ["web"]
  ip_forwarding = true
}

resource "fathom_port" "db" {
  tenant    = fathom_subnet.main.tenant
  name      = "db"
  host      = "host-2"
  addresses = ["10.0.0.11"]
  tags      = ["db"]
}

resource "fathom_rule" "postgres" {
  tenant      = fathom_tenant.acme.id
  name        = "postgres"
  direction   = "ingress"
  action      = "allow"
  protocol    = "TCP"
  ports       = ["5432"]
  remote_tags = ["web"]
  target_tags = ["db"]
}

resource "fathom_route" "egress" {
  tenant   = fathom_tenant.acme.id
  name     = "egress"
  prefix   = "0.0.0.0/0"
  next_hop = fathom_port.web.id
}
