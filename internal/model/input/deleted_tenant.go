package input

// DeletedTenantReason is part of the permission_denied error of a read if the token was made for a tenant of that name.
const DeletedTenantReason = "its tenant of this name no longer exists"
