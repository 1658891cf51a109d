# Attempted fixes that are not merged

