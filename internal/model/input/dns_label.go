package input

// IsDNSLabel reports whether a normalized name is a DNS label (RFC 1123) in lower case. DNS ignores case, so names that
// differ only in case could not both have a record.
func IsDNSLabel(name string) bool {
	for index := range len(name) {
		character := name[index]
		isInnerHyphen := character == '-' && index > 0 && index < len(name)-1
		if !isInnerHyphen && (character < 'a' || character > 'z') && (character < '0' || character > '9') {
			return false
		}
	}
	return name != ""
}

// FormatPortDNSName returns the DNS name of the port with this normalized name, or "" if it has none.
func FormatPortDNSName(name string) string {
	if !IsDNSLabel(name) {
		return ""
	}
	return name + ".internal"
}
